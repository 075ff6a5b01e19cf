"""Stories in which a base is lost, and the manager has a tree ready."""

import asyncio
import time
from contextlib import AsyncExitStack

import pytest

from benchmarks.swarm.trial import SECRET
from fieldsum.clock import Clock
from fieldsum.cluster.install import install_planned
from fieldsum.config import Base
from fieldsum.engine.live.managing import manage
from fieldsum.planner.manager import Manager, News
from fieldsum.planner.provisioning import base_setup
from fieldsum.protocol import frames, orders
from fieldsum.protocol.keys import node_key
from fieldsum.sim.firmware import make_sensor
from fieldsum.station.process import RadioSide, talk_to_manager
from fieldsum.store import Store
from tests.node.plot import Plot
from tests.store.running import make_config, running_store, until

HOUR = 6
"""In rounds."""
SENSORS, WEST, EAST = 36, 36, 37
STRIP = [(a, b) for a in range(SENSORS) for b in range(a + 1, SENSORS) if b // 3 - a // 3 <= 1]
STRIP += [(each, WEST) for each in range(3)] + [(SENSORS - 1 - each, EAST) for each in range(3)]
"""Twelve rows of three sensors, with a base at each end."""


@pytest.mark.parametrize(("surveyed", "version"), [(STRIP, 0), ([], 1)], ids=["survey", "reports"])
def test_all_are_heard_within_two_hours_of_the_loss_of_a_base(surveyed, version):
    plot = Plot(STRIP, bases=2, surveyed=surveyed)
    plot.run(14 * HOUR)
    assert not plot.manager.directions.orders
    assert bool(plot.manager.links) == bool(version), "a true survey needs no reports"
    plot.fault("base_outage", EAST)
    plot.run(2 * HOUR - 1)
    assert plot.manager.directions.switch[:2] == (version, 1)
    assert plot.run(HOUR).all()
    plot.check()


def test_a_switch_that_only_some_have_orders_for_is_safe():
    def firmware(*arguments):
        sensor = make_sensor(*arguments)
        sensor.orders.held = {} if arguments[3] % 4 == 0 else sensor.orders.held
        return sensor

    plot = Plot(STRIP, bases=2, firmware=firmware)
    plot.run(2 * HOUR)
    plot.fault("base_outage", EAST)
    plot.run(6 * HOUR)
    assert plot.manager.directions.switch
    assert plot.run(HOUR).all()
    plot.check()


def test_a_base_that_has_lost_only_its_backhaul_keeps_its_sensors():
    plot, manager = Plot(STRIP, bases=2), Manager()
    manager.hear([News(EAST, 0, False, []), *(News(WEST, r, False, []) for r in range(20))])
    assert manager.direct(plot.site, plot.plan).switch is None
    manager.hear([News(WEST, 20, True, [])])
    assert manager.direct(plot.site, plot.plan).switch == (0, 1, 24)


def test_a_manager_that_restarts_does_not_order_the_same_switch_again():
    plot, manager = Plot(STRIP, bases=2), Manager()
    manager.hear([News(EAST, 5, False, []), News(WEST, 9, True, [])])
    manager.direct(plot.site, plot.plan)
    manager = Manager.model_validate_json(manager.model_dump_json(exclude={"closed"}))
    manager.hear([News(EAST, 5, False, []), News(WEST, 30, True, [])])
    assert manager.direct(plot.site, plot.plan).switch == (0, 1, 13)


def test_a_relay_can_neither_forge_an_order_nor_bring_back_an_old_one():
    plot = Plot(STRIP, bases=2)
    plot.run(1)
    sensor, key = plot.node(5).orders, node_key(SECRET, 5)

    def send(version, signer):
        order = orders.sign(signer, orders.encode_order(version, {}))
        sensor.hear(orders.pack(frames.ORDERS, [(5, order)], 100)[0])
        return sorted(sensor.held)

    assert send(1, node_key(SECRET, 4)) == [0]
    assert [send(version, key) for version in (2, 3, 1)] == [[0, 2], [2, 3], [2, 3]]


async def test_the_live_manager_directs_a_base_and_takes_no_news_of_one_from_another(tmp_path):
    plot = Plot(STRIP, bases=2)
    bases, clock = (Base(id=WEST, port=1), Base(id=EAST, port=2)), Clock(time.time(), 6000, 3000)
    config = make_config(tmp_path, bases=bases, clock=clock)
    radio = RadioSide(base_setup(plot.site, plot.plan, SECRET, WEST), None, b"")
    radio.mailbox.news += [News(EAST, 9, False, []), News(WEST, 9, True, [])]
    radio.has_news.set()
    async with running_store(config) as store, AsyncExitStack() as stack:
        await install_planned(store, plot.site, plot.plan, [])
        base, engine = [
            await stack.enter_async_context(Store.open(config.logged_in_as(login)))
            for login in (f"base-{WEST}", "engine")
        ]
        await engine.site.read()
        for work in talk_to_manager(base, WEST, radio), manage(engine, clock, plot.plan):
            stack.callback(asyncio.create_task(work).cancel)
        await until(lambda: radio.mailbox.directions.switch)
        assert radio.mailbox.directions.switch == (0, 1, 13)
        assert Manager.model_validate_json((await store.manager.get("state")).value).lost == {
            EAST: -1
        }
