"""Clients that use a running system while someone else breaks it, and then check what they saw.

    python -m benchmarks.store.witness CONFIG STOP_FILE

It needs no say in the faults, so it suits machines whose power is pulled by hand. Heal the system,
then create STOP_FILE. It prints each pause in writes and answers, and exits 1 on any violation.
"""

import asyncio
import itertools
import random
import secrets
import sys
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

from fieldsum.client import Client
from fieldsum.config import Config, load_config
from fieldsum.errors import FieldsumError
from fieldsum.store import Store
from fieldsum.store.log import Log

CLIENTS = {"save": 2, "read_latest": 10, "read_history": 4, "subscribe": 10}
DIRECT_WRITERS = 4
NOTABLE_PAUSE_S = 3.0


class Witness:
    def __init__(self, config: Config) -> None:
        self.config, self.running = config, True
        self.run = secrets.token_hex(3)
        self.saved, self.cancelled, self.written = set(), set(), defaultdict(set)
        self.contents = defaultdict(set)
        self.newest, self.feeds, self.violations = {}, [], []
        self.write_times, self.answer_times = [], []
        self.calls, self.lock = Counter(), threading.Lock()

    def client(self) -> Client:
        urls = [api.url for api in self.config.apis]
        token = next(token for token, access in self.config.tokens().items() if access == "admin")
        return Client(random.sample(urls, len(urls)), token, patience_s=5)

    def see(self, row) -> tuple:
        name = row.query, row.round, row.revision
        with self.lock:
            self.contents[name].add(row.model_dump_json(exclude={"contributor_ids"}))
            if name[1:] > self.newest.get(row.query, (-1, 0)):
                self.newest[row.query] = name[1:]
            if (
                row.revision == 1
                and row.contributors
                and len(self.contents) > self.calls["answers"]
            ):
                self.answer_times.append(time.time())
            self.calls["answers"] = len(self.contents)
        return name

    def repeat(self, duty: str) -> None:
        client, feed = self.client(), []
        while self.running:
            try:
                getattr(self, duty)(client, feed)
                self.calls[duty] += 1
            except FieldsumError:
                self.calls["failed openly"] += 1
            time.sleep(0.3)

    def save(self, client, _) -> None:
        name = f"witness-{secrets.token_hex(4)}"
        client.save("SELECT AVG(moisture) FROM sensors ERROR WITHIN 5", name, key=name)
        self.saved.add(name)
        time.sleep(10)
        client.cancel(name)
        self.cancelled.add(name)

    def read_latest(self, client, _) -> None:
        with self.lock:
            known = dict(self.newest)
        for row in client.latest_page().answers:
            if self.see(row)[1:] < known.get(row.query, (-1, 0)):
                self.violations.append(f"a stale latest: {row.query} {row.round}.{row.revision}")

    def read_history(self, client, _) -> None:
        with self.lock:
            query = random.choice(list(self.newest) or [None])
            known = {name for name in self.contents if name[0] == query}
        if query and known - {self.see(row) for row in client.answers(query, all_revisions=True)}:
            self.violations.append(f"the history of {query} lacks an answer seen before")

    def subscribe(self, client, feed) -> None:
        if not feed:
            feed.append((client.latest_page().cursor, None))
            self.feeds.append(feed)
        for change in client.subscribe(cursor=feed[-1][0]):
            feed.append((change.cursor, self.see(change.answer)))

    async def write(self, subject: str) -> None:
        """Straight to the store, and often, so that a fault always finds a write in flight."""
        async with Store.open(self.config) as store:
            for number in itertools.takewhile(lambda _: self.running, itertools.count()):
                with suppress(FieldsumError):
                    await Log(store.link, "ledger").append(subject, b"%d" % number)
                    self.written[subject].add(number)
                    self.write_times.append(time.time())
                await asyncio.sleep(0.05)

    async def check(self) -> None:
        feeds = [list(feed) for feed in self.feeds]
        async with Store.open(self.config, patience_s=120) as store:
            ledger = Log(store.link, "ledger")
            for subject, numbers in self.written.items():
                head = await ledger.head(subject)
                kept = {int(record.data) for record in await ledger.read(subject, 0, head.cursor)}
                self.violations += [f"write {n} of {subject} is lost" for n in numbers - kept]
            seen, published, more = set(self.contents), [], True
            while more:
                page, _, more = await store.answers.changes(
                    published[-1].cursor if published else 0
                )
                published += page
            queries = {query.name: query for query in await store.queries.all()}
        names = [(each.query, each.round, each.revision) for _, each in published]
        self.calls["answers stored"] = len(names)
        self.calls.update(f"stored {each.status}" for _, each in published if each.revision == 1)
        self._check_answers(names, seen, queries)
        for feed in feeds:
            later = [
                n for n, each in zip(names, published, strict=True) if each[0] > int(feed[0][0])
            ]
            if [name for _, name in feed[1:]] != later[: len(feed) - 1]:
                self.violations.append("a subscription had a gap or a repeat")
        self.violations += [f"query {name} is lost" for name in self.saved - queries.keys()]
        for name in self.cancelled & queries.keys():
            if queries[name].until_round is None:
                self.violations.append(f"the cancellation of {name} is lost")

    def _check_answers(self, names, seen, queries) -> None:
        stored = set(names)
        self.violations += [
            f"{name} is stored twice" for name, n in Counter(names).items() if n > 1
        ]
        self.violations += [f"{name} is lost" for name in seen - stored]
        self.violations += [f"{name} changed" for name in seen if len(self.contents[name]) > 1]
        settled = max(round_ for _, round_, _ in names) - 2
        for query in queries.values():
            for round_ in filter(query.is_due, range(settled)):
                if (query.name, round_, 1) not in stored:
                    self.violations.append(f"{query.name} has no answer for round {round_}")


def show_pauses(what: str, times: list[float], usual_s: float) -> None:
    for before, after in itertools.pairwise(sorted(times)):
        if after - before > usual_s + NOTABLE_PAUSE_S:
            start = time.strftime("%T", time.gmtime(before))
            print(f"no {what} for {after - before:.1f} s from {start}")


async def main(config_path: Path, stop: Path) -> None:
    witness = Witness(load_config(config_path))
    for duty in Counter(CLIENTS).elements():
        threading.Thread(target=witness.repeat, args=[duty], daemon=True).start()
    writers = asyncio.gather(
        *(witness.write(f"witness.{witness.run}.{n}") for n in range(DIRECT_WRITERS))
    )
    while not stop.exists():
        await asyncio.sleep(0.5)
    witness.running = False
    await writers
    await witness.check()
    show_pauses("write", witness.write_times, 0)
    show_pauses("new answer", witness.answer_times, 600 / witness.config.clock.speed)
    print(dict(witness.calls), f"{len(witness.saved)} saves, {len(witness.write_times)} writes")
    print(f"{len(witness.violations)} violations", *witness.violations[:30], sep="\n")
    sys.exit(bool(witness.violations))


if __name__ == "__main__":
    asyncio.run(main(*map(Path, sys.argv[1:])))
