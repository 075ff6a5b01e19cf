import asyncio

import pytest

from fieldsum.engine.live.write_behind import WriteBehind


@pytest.mark.parametrize("turns", range(1, 6))
async def test_an_area_stops_even_if_it_is_cancelled_just_as_it_queues_a_write(turns):
    async def run_area():
        await WriteBehind().add(lambda: asyncio.sleep(0))
        await asyncio.Future()

    area = asyncio.create_task(run_area())
    for _ in range(turns):
        await asyncio.sleep(0)
    area.cancel()
    for _ in range(10):
        await asyncio.sleep(0)
    assert area.cancelled()
