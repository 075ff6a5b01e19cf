PYTHON ?= python3
BIN := .venv/bin

.PHONY: install bench demo test chaos drill firmware nats-contract check format pins clean

# Compiling the simulator is optional: without a C compiler this says so, and succeeds.
install: .venv/installed
	@$(BIN)/python -m fieldsum.native

# The pins name versions only, so they work with whichever package index pip is set up to use.
.venv/installed: pyproject.toml requirements.txt
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "fieldsum needs Python 3.11 or later")'
	@echo 'Installing into .venv. The first time, this takes about half a minute.'
	@test -x $(BIN)/uv || { $(PYTHON) -m venv .venv && $(BIN)/pip install --quiet uv; }
	@$(BIN)/uv pip install --quiet --compile-bytecode --python $(BIN)/python -r requirements.txt -e . \
		|| $(BIN)/pip install --quiet -r requirements.txt -e .
	@touch $@

# It does not wait for the compiler. To pass options: make demo WITH="--port 8081"
demo: .venv/installed
	$(BIN)/fieldsum demo $(WITH)

check: .venv/installed
	$(BIN)/ruff format --check .
	$(BIN)/ruff check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: check install
	$(BIN)/pytest -n auto --maxprocesses 8 --dist loadfile

bench: install
	$(BIN)/python -m benchmarks.engine_round
	$(BIN)/python -m benchmarks.replay_cost

# A cluster for each seed, side by side: 56 faults each, in about twenty minutes.
SEEDS ?= 1
chaos: install
	$(BIN)/python -m chaos $(SEEDS)

# An operator's chores, rehearsed on five members under load and checked like the faults above.
drill: install
	$(BIN)/python -m chaos --drill $(SEEDS)

# Recorded sensors, replayed on a real MicroPython. Every frame must be the same.
firmware: .venv/installed
	$(BIN)/python -m benchmarks.firmware $(WITH)

# Whether another nats-server is safe to run: make nats-contract NATS=/path/to/nats-server
NATS ?= nats-server
nats-contract: .venv/installed
	FIELDSUM_NATS_SERVER=$(NATS) $(BIN)/pytest -n auto --maxprocesses 4 tests/store

format: .venv/installed
	$(BIN)/ruff format .
	$(BIN)/ruff check --fix .

pins:
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --extra dev --no-header \
		--no-annotate pyproject.toml -o requirements.txt

clean:
	rm -rf .venv .mypy_cache .ruff_cache .pytest_cache .hypothesis .import_linter_cache
