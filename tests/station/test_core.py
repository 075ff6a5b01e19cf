"""The base's radio side."""

from fieldsum.planner.install import make_plan
from fieldsum.planner.provisioning import base_setup
from fieldsum.sim.examples.build import make_workload
from fieldsum.sim.examples.catalogue import example
from fieldsum.station.core import Station


def test_the_round_is_closed_only_once_the_acknowledgement_is_on_the_air():
    """Closing can take longer than the 60 ms that a gateway leaves."""
    site, journal = make_workload(example("tiny", bases=1, rounds=1)).site, []
    setup = base_setup(site, make_plan(site), b"secret", site.bases[0])
    station = Station(setup, journal.append, {})
    step, last_send = station.start(0), None
    while not journal:
        now_us, last_send = step.wake_us, step.send or last_send
        step = station.wake(now_us)
    assert journal[-1].closes_round and step.send is None
    assert 0.96 * site.round_s * 1e6 <= last_send.at_us <= now_us
