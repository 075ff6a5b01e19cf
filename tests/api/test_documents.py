"""The examples in the documents, run on a small live system from the sensors' radios up."""

import json
import re
import shlex
import shutil
import subprocess

import pytest
from typer.testing import CliRunner

from fieldsum.api.schemas import AnswerRow
from fieldsum.cli import app
from fieldsum.ports import free_ports
from fieldsum.sim.examples.catalogue import write_example
from tests.command import live_system
from tests.docs import DOCS


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    """The variables that the system tells a newcomer to set."""
    folder = tmp_path_factory.mktemp("live")
    write_example("tiny", folder / "workload", sensors=60)
    options = "--data", folder / "data", "--speed", 900, "--port", free_ports(1)[0]
    with live_system(folder / "workload", *options, until="export ") as line:
        yield dict(re.findall(r"(FIELDSUM_\w+)=(\S+)", line))


@pytest.fixture
def terminal(environment, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, value in environment.items():
        monkeypatch.setenv(name, value)


def run_examples(document):
    """Returns what the commands printed, and the variables that the Python left."""
    printed, variables = {}, {}
    for kind, code in re.findall(r"```(\w+)\n(.*?)```", (DOCS / document).read_text(), re.DOTALL):
        if kind == "python":
            exec(code, variables)
        elif kind == "json":
            assert json.loads(code).keys() == AnswerRow.model_fields.keys()
        elif code.startswith("curl"):
            subprocess.run(["sh", "-ec", code], check=True, capture_output=True)
        else:
            for line in code.splitlines():
                result = CliRunner().invoke(app, shlex.split(line)[1:], catch_exceptions=False)
                assert result.exit_code == 0, result.output
                printed[line] = result.output
    return printed, variables


def test_the_tutorial(terminal):
    printed, variables = run_examples("tutorial.md")
    variables["client"].close()
    assert "±" in printed["fieldsum latest map flooded moisture-b01"]
    assert re.search(r"high-water .* cancelled", printed["fieldsum queries"])
    assert json.loads(printed["fieldsum history high-water --json"])[0]["unit"] == "sensors"
    soil = variables["soil"].dropna(subset="region_value")
    assert len(soil) and soil.region_value.between(soil.region_lower, soil.region_upper).all()
    assert variables["grid"].region_value.dims == ("time", "y", "x")


@pytest.mark.skipif(not shutil.which("curl"), reason="the examples use curl")
def test_the_api_reference(terminal):
    _, variables = run_examples("api.md")
    assert len(variables["heard"]) >= variables["change"].answer.contributors
