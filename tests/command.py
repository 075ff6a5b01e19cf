"""The `fieldsum` command in a process of its own, as a user runs it."""

import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

FIELDSUM = Path(sys.executable).with_name("fieldsum")


def fieldsum(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([FIELDSUM, *map(str, arguments)], capture_output=True, text=True)


@contextmanager
def live_system(*arguments: object, until: str) -> Iterator[str]:
    """Keeps `fieldsum up` running. Gives the first line of its output that holds `until`."""
    command = [FIELDSUM, "up", *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as system:
        try:
            yield next(line for line in system.stdout if until in line)
        finally:
            system.terminate()
