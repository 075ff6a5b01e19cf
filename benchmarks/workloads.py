"""What a benchmark is run on."""

from pathlib import Path

from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.sim.workload import Workload, load_workload


def named_workload(name: str) -> Workload:
    """The one in that folder, or else the example of that name."""
    return load_workload(name) if Path(name).is_dir() else make_workload(example(name))
