import importlib

from tests.docs import ROOT


def test_every_benchmark_still_finds_what_it_imports():
    """Few are quick enough to run here, and the designs that lost must not rot unnoticed."""
    for source in (ROOT / "benchmarks").rglob("*.py"):
        importlib.import_module(".".join(source.relative_to(ROOT).with_suffix("").parts))
