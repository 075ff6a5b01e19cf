"""Three years of the delta's readings in a real store, asked about through a real API server.

    python -m benchmarks.history FOLDER [DAYS]

A week of weather with storms goes through the real engine, and its files are repeated with later
rounds. See journal/a-history-in-parquet.md.
"""

import sys
import time
from collections import defaultdict
from pathlib import Path
from statistics import median

import numpy as np
import psutil

from benchmarks.accuracy.network import deliveries
from fieldsum.clock import Clock
from fieldsum.config import Api
from fieldsum.engine.answers.columns import columns_of, to_parquet
from fieldsum.engine.area.model import AreaModel
from fieldsum.engine.live.archive import Progress, save_progress, save_snapshot
from fieldsum.engine.snapshot import Snapshot
from fieldsum.planner.codec import decode_plan
from fieldsum.ports import free_ports
from fieldsum.sim.examples.catalogue import write_example
from fieldsum.site.history import SiteHistory
from fieldsum.store.history import DayFile, Listing
from tests.api.running import deployed
from tests.store.running import make_config

DAY, WEEK, UNSEALED = 144, 7, 100
GAUGE = "b07-gauge-001"
QUESTIONS = {
    "the same in SQL": f"SELECT time, level FROM sensors WHERE name = '{GAUGE}' LAST 1 YEAR",
    "a month of daily basin means": "SELECT AVG(moisture) GROUP BY basin, DAY LAST 30 DAYS",
    "a year of monthly basin maxima": "SELECT MAX(level) GROUP BY basin, MONTH LAST 1 YEAR",
    "the ten highest now": "SELECT name, level FROM sensors ORDER BY level DESC LIMIT 10",
}


def fill(served, workload, days: int) -> None:
    store, plan = served.store, decode_plan(served.run(served.store.plan()))
    week: dict[int, dict[int, bytes]] = defaultdict(dict)
    models = {area: AreaModel(SiteHistory(workload.site), plan, area) for area in plan.areas}
    for round_, made in enumerate(deliveries(workload, plan)):
        for delivery in made:
            models[delivery.area].add(delivery)
        for area, model in models.items():
            week[area][round_] = model.snapshot(round_).encode()
    snapshot_bytes = sum(len(each) for area in week.values() for each in area.values())
    print(f"a day of snapshots: {snapshot_bytes / WEEK / 1e6:.1f} MB")
    columns, began = {}, time.monotonic()
    for day, (area, ids) in ((day, each) for day in range(WEEK) for each in plan.areas.items()):
        rounds, places = range(day * DAY, (day + 1) * DAY), np.arange(len(ids))
        records = (Snapshot.decode(week[area][round_]).fields for round_ in rounds)
        columns[day, area] = columns_of(workload.site.carries, ids, places, rounds, records)
        to_parquet(columns[day, area])
    print(f"sealing a day: {(time.monotonic() - began) / WEEK:.2f} s")
    for day in range(days):
        for area in plan.areas:
            own = columns[day % WEEK, area]
            content = to_parquet(own | {"round": own["round"] + day // WEEK * WEEK * DAY})
            file = DayFile(served.run(store.history.add_file(content)), 0, 0, day * DAY)
            served.run(store.history.list_day(Listing(area, day, file, [])))
    for area, round_ in ((area, round_) for area in plan.areas for round_ in range(UNSEALED)):
        snapshot = Snapshot.decode(week[area][round_])
        object.__setattr__(snapshot, "round", days * DAY + round_)
        served.run(save_snapshot(store, snapshot))
        served.run(save_progress(store, area, Progress(snapshot.round)))


def timed(request) -> float:
    began = time.monotonic()
    request().raise_for_status()
    return time.monotonic() - began


def size_mb(folder: Path) -> float:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file()) / 1e6


def main(folder: Path, days: int) -> None:
    workload = write_example("month", folder, rounds=WEEK * DAY)
    now_s = (days * DAY + UNSEALED + 0.5) * workload.site.round_s
    apis = (Api(port=free_ports(1)[0]),)
    config = make_config(folder, clock=Clock(time.time(), now_s, 1e-3), apis=apis)
    with deployed(config, ()) as served, served.http() as http:
        served.kill("api-0")
        fill(served, workload, days)
        cache = folder / "history"
        store_mb = size_mb(folder) - size_mb(folder / "world") - size_mb(folder / "site")
        served.start_api(0)
        year_ago = workload.site.start + np.timedelta64(int(now_s - 365 * 86400), "s").item()
        start = {"start": year_ago.isoformat()}
        requests = {
            "a year of one gauge": lambda: http.get(f"/v1/sensors/{GAUGE}/readings", params=start)
        }
        for name, sql in QUESTIONS.items():
            requests[name] = lambda sql=sql: http.post("/v1/ask", json={"sql": sql})
        cold_s = timed(requests["a year of one gauge"])
        print(f"from an empty disk, a year of one gauge: {cold_s:.2f} s")
        while len(list(cache.rglob("*.parquet"))) < days * len(workload.site.bases):
            time.sleep(1)
        print(f"{days} days: {size_mb(cache):.0f} MB of files, and {store_mb:.0f} MB in the store")
        for name, request in requests.items():
            times = [timed(request) for _ in range(7)]
            print(f"{name}: {median(times):.2f} s, from {min(times):.2f} to {max(times):.2f}")
        resident = psutil.Process(served.processes["api-0"].pid).memory_info().rss
        print(f"the API server holds {resident / 1e6:.0f} MB")


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 1095)
