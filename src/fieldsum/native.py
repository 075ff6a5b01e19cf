"""An optional build, by mypyc, of the code that a simulation spends its time in.

The source is the same and so is every frame; only the time differs (journal/replay-speed.md). A
build is named by a hash of its source, so a stale one is never used. Without one, as on a machine
with no C compiler, the source runs as it is. `make install` runs this module to make the build,
and a long replay makes it for itself.
"""

import fcntl
import hashlib
import importlib
import os
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path

PACKAGE = Path(__file__).parent
BUILDS = Path(sys.prefix) / "fieldsum-native"
HOT = {
    "protocol": "bitstream duty frames hardware health keys membership orders schedule settings "
    "payload/*",
    "node": "*",
    "sim": "agenda air board chance crystal field links meter patch radio",
}


def is_built() -> bool:
    return _build_folder().is_dir()


def use_if_built() -> bool:
    """Prefer the build from now on. It is too late once any of its modules has been imported."""
    build, sources = _build_folder(), _sources()
    if not build.is_dir() or any(_module(source) in sys.modules for source in sources):
        return False
    sys.path.append(str(build))
    for folder in sorted({source.parent for source in sources}):
        package = importlib.import_module(_module(folder))
        package.__path__.insert(0, str(build / folder.relative_to(PACKAGE.parent)))
    return True


def call(module: str, function: str, *arguments: object) -> None:
    """The start of a child process, which must choose the build before it imports anything."""
    use_if_built()
    getattr(importlib.import_module(module), function)(*arguments)


def _sources() -> list[Path]:
    patterns = [f"{name}/{stem}.py" for name, stems in HOT.items() for stem in stems.split()]
    found = (path for pattern in patterns for path in PACKAGE.glob(pattern))
    return sorted(path for path in found if path.stem != "__init__")


def _module(source: Path) -> str:
    return ".".join(source.relative_to(PACKAGE.parent).with_suffix("").parts)


def _build_folder() -> Path:
    digest = hashlib.sha256(sys.version.encode())
    for source in _sources():
        digest.update(source.read_bytes())
    return BUILDS / digest.hexdigest()[:16]


def _compile(scratch: Path) -> Path:
    """In a process of its own: mypyc and setuptools are slow to import, and noisy."""
    settings = {"opt_level": "1", "debug_level": "0", "group_name": "fieldsum_hot"}
    arguments = [
        "--config-file=",
        "--follow-imports=silent",
        "--ignore-missing-imports",
        *(str(source.relative_to(PACKAGE.parent)) for source in _sources()),
    ]
    # mypy refuses sources that lie in site-packages.
    shutil.copytree(PACKAGE, scratch / PACKAGE.name, ignore=shutil.ignore_patterns("__pycache__"))
    (scratch / "setup.py").write_text(
        "from mypyc.build import mypycify\n"
        "from setuptools import setup\n"
        f"setup(name='hot', packages=[], ext_modules=mypycify({arguments!r}, **{settings!r}))\n"
    )
    command = [sys.executable, "setup.py", "build_ext", "--build-lib=built", "--parallel=8"]
    subprocess.run(command, cwd=scratch, check=True, capture_output=True, text=True)
    return scratch / "built"


def _replace_builds(folder: Path) -> None:
    """Of several replays that start together, one compiles and the others wait for it."""
    with BUILDS.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.is_dir():
            shutil.rmtree(BUILDS, ignore_errors=True)
            BUILDS.mkdir()
            with tempfile.TemporaryDirectory(dir=BUILDS) as scratch:
                _compile(Path(scratch)).rename(folder)


def has_tools() -> bool:
    compiler = os.environ.get("CC") or sysconfig.get_config_var("CC") or "cc"
    headers = Path(sysconfig.get_path("include"))
    return bool(shutil.which(compiler.split()[0])) and (headers / "Python.h").exists()


def build() -> str:
    """Make the build if that can be done, and say how it went."""
    folder = _build_folder()
    if folder.is_dir():
        return "The simulator is already compiled."
    if not has_tools():
        return "Without a C compiler and Python's headers, the simulator will run at half speed."
    try:
        _replace_builds(folder)
    except subprocess.CalledProcessError as error:
        trouble = "\n".join((error.stdout + error.stderr).splitlines()[-5:])
    except OSError as error:
        trouble = str(error)
    else:
        return "The simulator is compiled."
    return f"The simulator could not be compiled, so it will run at half speed:\n{trouble}"


if __name__ == "__main__":
    print(build())
