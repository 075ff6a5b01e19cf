"""The bundle on a real MicroPython. `make firmware` does the same for many more sensors."""

import ast
import copy

import pytest

from benchmarks.firmware.playing import MICROPYTHON, Player
from benchmarks.firmware.recording import record, stormy_world
from fieldsum.firmware.bundle import sources
from fieldsum.protocol import frames


@pytest.fixture(scope="module")
def player(tmp_path_factory):
    if not MICROPYTHON.exists():
        pytest.skip("PyPI has no MicroPython for this platform")
    return Player(tmp_path_factory.mktemp("bundle"))


@pytest.fixture(scope="module")
def recorders():
    return record(*stormy_world(sensors=50, rounds=24))


def test_every_call_to_the_hardware_is_the_same_on_micropython(player, recorders):
    kinds = {frames.kind_of(frame) for each in recorders for frame in each.frames}
    assert kinds >= {frames.DATA, frames.NACK, frames.JOIN, frames.ANSWER, frames.BEACON}
    assert any(["clock_is_set", [], False] in each.calls for each in recorders)
    for recorder in recorders:
        assert not (error := player.play(recorder).error), error


def test_one_frame_that_differs_is_noticed(player, recorders):
    recorder = copy.copy(max(recorders, key=lambda each: len(each.frames)))
    recorder.calls = copy.deepcopy(recorder.calls)
    last_send = [arguments for name, arguments, _ in recorder.calls if name == "send"][-1]
    last_send[1] += "00"
    assert "AssertionError" in player.play(recorder).error


def test_the_sensor_never_makes_a_float_so_their_width_cannot_matter():
    """With no literal, true division, power or library that makes one, none can arise."""
    for source in sources():
        for node in ast.walk(ast.parse(source.read_text())):
            where = f"{source}:{getattr(node, 'lineno', '')}"
            assert not isinstance(getattr(node, "value", None), float), where
            assert not isinstance(getattr(node, "op", None), ast.Div | ast.Pow), where
            assert getattr(node, "id", "") not in ("float", "pow"), where
            if isinstance(node, ast.Import):
                assert {each.name for each in node.names} <= {"hashlib", "json", "struct"}, where
            if isinstance(node, ast.ImportFrom):
                allowed = ("fieldsum", "hashlib", "typing", "collections", "mypy_extensions")
                assert node.module.startswith(allowed), where
