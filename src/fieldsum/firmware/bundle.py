"""Write the folder that goes onto a board. No module is rewritten on the way."""

import ast
import shutil
from collections.abc import Iterator
from pathlib import Path

from fieldsum.disk import DiskError, replace_file
from fieldsum.errors import FieldsumError
from fieldsum.firmware import provisioning_file
from fieldsum.protocol.settings import Provisioning

_SOURCE = Path(__file__).parents[2]

_MAIN = '''\
"""Run the sensor. `fieldsum_board` is the driver that you write: see fieldsum/firmware/loop.py."""

import gc
import sys

# Collecting only when the heap is full scatters what is live, and doubles the heap that is needed.
gc.threshold(16 * 1024)

from fieldsum.firmware import loop, provisioning_file
from fieldsum_board import Hardware

hardware = Hardware()
try:
    loop.run(provisioning_file.load(), hardware)
except Exception as error:
    sys.print_exception(error)
    hardware.restart()
'''

_MANIFEST = """\
# Freezes the code into a MicroPython image: make BOARD=... FROZEN_MANIFEST=/path/to/manifest.py
include("$(PORT_DIR)/boards/manifest.py")
freeze("lib")
"""

_TYPING = '''\
"""The names that the sensor imports from `typing`. MicroPython never evaluates an annotation."""

TYPE_CHECKING = False
Any = Final = None


class Protocol:
    pass
'''


def write_bundle(folder: Path) -> None:
    """Write the code, which is the same for every sensor of every site. It holds no secret."""
    package = folder / "lib" / "fieldsum"
    files = {folder / "main.py": _MAIN, folder / "manifest.py": _MANIFEST}
    files[folder / "lib" / "typing.py"] = _TYPING
    files |= {folder / "lib" / s.relative_to(_SOURCE): s.read_text() for s in sources()}
    if folder.is_dir() and not package.is_dir() and any(path.exists() for path in files):
        raise FieldsumError(f"{folder} has files of its own that the bundle would overwrite")
    try:
        if package.is_dir():
            shutil.rmtree(package)
        for path, text in files.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
    except OSError as error:
        raise DiskError(folder, error) from None


def write_provisioning(folder: Path, provisioning: Provisioning) -> None:
    """Write one sensor's file, for its owner's eyes only: it holds two keys."""
    text = provisioning_file.encode(provisioning)
    replace_file(folder / provisioning_file.NAME, text.encode(), mode=0o600)


def sources() -> list[Path]:
    """Return the file of every module of ours that a board imports."""
    found: set[Path] = set()
    waiting = [_MAIN]
    while waiting:
        for source in set(_imported(waiting.pop())) - found:
            found.add(source)
            waiting.append(source.read_text())
    return sorted(found)


def _imported(text: str) -> Iterator[Path]:
    """Yield the modules that this source takes from `fieldsum`, and the packages around them."""
    for node in ast.walk(ast.parse(text)):
        if isinstance(node, ast.ImportFrom) and f"{node.module}.".startswith("fieldsum."):
            for name in node.names:
                path = _SOURCE
                for part in f"{node.module}.{name.name}".split("."):
                    path /= part
                    yield from filter(Path.is_file, (path / "__init__.py", path.with_suffix(".py")))
