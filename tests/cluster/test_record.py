"""`fieldsum record`, beside a live system."""

import json

import numpy as np

from fieldsum.cli.live import prepare
from fieldsum.cluster.layout import Wishes
from fieldsum.config import read_config, save_config
from fieldsum.sim.examples.catalogue import write_example
from tests.cluster.system import System
from tests.command import fieldsum

ROUNDS = 3


def record(config_path, folder):
    return fieldsum("record", folder, f"--config={config_path}", f"--rounds={ROUNDS}")


def keep_radio_logs(config_path):
    config = read_config(config_path)
    simulation = config.simulation.model_copy(update={"record": True})
    save_config(config.model_copy(update={"simulation": simulation}), config_path)


def lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


async def test_a_live_run_is_recorded_and_its_sums_are_true(tmp_path):
    workload = write_example("tiny", tmp_path / "workload")
    data, out = tmp_path / "data", tmp_path / "record"
    config_path = prepare(data, tmp_path / "workload", Wishes(speed=300))
    assert "record = true" in record(config_path, out).stderr

    keep_radio_logs(config_path)
    async with System(tmp_path / "workload", data):
        done = record(config_path, out)
    assert done.returncode == 0, done.stderr

    answers, radio = lines(out / "answers.jsonl"), np.load(out / "radio.npz")
    assert answers == lines(out / "stored.jsonl")
    assert {answer["round"] for answer in answers} == set(range(ROUNDS))
    assert radio["logged"].all()
    for answer in answers:
        senders = radio["sender"][radio["time_s"] // workload.site.round_s == answer["round"]]
        assert np.isin(answer["contributors"], senders).all()

    sums = dict(np.load(out / "sums.npz"))
    plain = np.flatnonzero(np.isnan(sums["threshold"]))
    assert len(plain)
    for index in plain:
        terms = sums["term_sum"] == index
        readings = workload.world.readings[sums["channel"][index]][sums["round"][index]]
        truth = sums["term_coefficient"][terms] @ readings[sums["term_node"][terms]]
        assert abs(truth - sums["value"][index]) <= sums["slack"][index] + 1e-3
    assert np.load(out / "field.npz")["moisture"].shape == (ROUNDS, workload.site.sensor_count)
