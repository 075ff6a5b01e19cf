"""Reading a workload, and naming what is wrong with one."""

import json
import shutil

import numpy as np
import pytest

from fieldsum.errors import FieldsumError
from fieldsum.sim.examples.catalogue import write_example
from fieldsum.sim.workload import load_workload


@pytest.fixture(scope="module")
def written(tmp_path_factory):
    folder = tmp_path_factory.mktemp("workload")
    return folder, write_example("tiny", folder, troubles=("deaths", "restarts", "engine_crash"))


@pytest.fixture
def folder(written, tmp_path):
    return shutil.copytree(written[0], tmp_path / "workload")


def test_a_workload_reads_back_as_it_was_saved(written):
    loaded, world = load_workload(written[0]), written[1].world
    assert list(loaded.queries) == list(written[1].queries)
    assert loaded.world.faults == tuple(world.faults)
    np.testing.assert_equal(dict(loaded.world.readings), dict(world.readings))


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"rounds": "many"}, "world.json: rounds: input should be a valid integer"),
        ({"rounds": 13}, r"readings.npz: moisture has shape \(12, 40\), not 13 rounds"),
        ({"fade_share": 1}, "world.json: fade_share: input should be less than 1"),
        ({"faults": [{"kind": "meteor", "at_s": 1}]}, "faults.0.kind: input should be 'death'"),
        ({"faults": [{"kind": "engine_crash", "at_s": 1}]}, "faults.0 .* needs 'down_s'"),
        ({"faults": [{"kind": "death", "at_s": 1, "nodes": [99]}]}, "the site has no node 99"),
        (
            {"faults": [{"kind": "base_outage", "at_s": 1, "down_s": 1, "nodes": [3]}]},
            "node 3 is not a base",
        ),
    ],
)
def test_a_mistake_in_the_world_is_named(folder, change, complaint):
    path = folder / "world/world.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | change))
    with pytest.raises(FieldsumError, match=complaint):
        load_workload(folder)


@pytest.mark.parametrize("name", ["world.json", "links.csv", "readings.npz"])
@pytest.mark.parametrize("content", [None, b"", b"PK\x03\x04 rubbish"])
def test_a_missing_or_garbled_file_is_named(folder, name, content):
    path = folder / "world" / name
    path.unlink() if content is None else path.write_bytes(content)
    with pytest.raises(FieldsumError, match=name):
        load_workload(folder)


def test_a_reading_that_no_probe_could_give_is_refused(folder, written):
    readings = {name: rows.copy() for name, rows in written[1].world.readings.items()}
    readings["moisture"][2, 7] = 400
    np.savez(folder / "world/readings.npz", **readings)
    with pytest.raises(FieldsumError, match="moisture of sensor 7 in round 2 is 400"):
        load_workload(folder)


def test_a_long_live_run_retraces_the_readings_without_a_jump(written):
    world = written[1].world
    for round_, row in [(11, 11), (12, 11), (13, 10), (24, 0), (25, 1)]:
        np.testing.assert_equal(world.readings_in(round_)["level"], world.readings["level"][row])
