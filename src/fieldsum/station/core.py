"""The base's radio side: a parent with mains power and true time, which solves its children's sums.

It treats its children as any sensor does (`node/children.py`). What it recovers goes to its
journal at once, and its own message at the end of the round acknowledges them all.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable

from fieldsum.node import beacons, joining
from fieldsum.node import mac as radio
from fieldsum.node.budget import SCHEDULED, USEFUL
from fieldsum.node.children import Children
from fieldsum.node.mac import Mac
from fieldsum.node.neighbours import Neighbours
from fieldsum.node.search import answer_solicitation
from fieldsum.planner.manager import News
from fieldsum.planner.provisioning import BaseSetup
from fieldsum.protocol import frames
from fieldsum.protocol.backhaul import Delivery, Health, Readings, split_by_area
from fieldsum.protocol.bitstream import BitReader, MalformedFrameError
from fieldsum.protocol.frames import Route, Status
from fieldsum.protocol.hardware import Step
from fieldsum.protocol.health import HealthReport
from fieldsum.protocol.schedule import BASE_COPIES, LEAD_US, UPDATE_COPIES, has_beacon
from fieldsum.station.checkpoints import Checkpoint, Shelf
from fieldsum.station.decoding import Decoder, Recovered
from fieldsum.station.exchange import Dispatcher, Mailbox
from fieldsum.units import MC_PER_MAH

_CLOCK_ERROR_US = 10_000
"""Listening costs a base nothing, so it allows its children this much more than they have shown."""
_MAX_NEIGHBOURS = 512
_SPARE_ROOTS = 4
"""Places that are kept for sensors with no other parent."""
_CLOSE_ROUND, _SEND_ORDERS = -1, -2
"""Timers of the base's own, beside those in `node/mac.py`."""


class Station:
    def __init__(
        self,
        setup: BaseSetup,
        deliver: Callable[[Delivery], None],
        shelf: Shelf,
        mailbox: Mailbox | None = None,
    ) -> None:
        """`deliver` must have the delivery on disk when it returns."""
        settings = setup.settings
        self._setup, self._deliver, self._shelf = setup, deliver, shelf
        self._recovered: list[Recovered] = []
        """Since the last checkpoint."""
        self._mac = Mac(setup.base, settings, is_base=True)
        self._mac.clock.error_us = _CLOCK_ERROR_US
        self.children = Children(self._mac, self._solve)
        self._mailbox = mailbox or Mailbox()
        self._dispatcher = Dispatcher(self._mac, self.children, self._mailbox, setup.key_of)
        self._neighbours = Neighbours(setup.base, _MAX_NEIGHBOURS)
        self._decoder = self._make_decoder()
        self._capacity = frames.max_roots(settings.max_frame_bytes)
        self._areas: defaultdict[int, set[int]] = defaultdict(set)
        """By round: the areas for which it has delivered."""

    def update(self, setup: BaseSetup) -> None:
        """Take a new version of the site, and keep the children."""
        is_same_payload = len(setup.settings.grids) == len(self._setup.settings.grids)
        self._setup = setup
        if not is_same_payload:
            self._decoder = self._make_decoder()

    def start(self, now_us: int, clock_is_set: bool = True) -> Step:
        mac = self._mac
        mac.now_us = now_us
        self._begin_round(now_us // mac.schedule.round_us)
        self._restore(Checkpoint.load(self._shelf, self._reading_round()))
        return mac.step()

    def wake(self, now_us: int) -> Step:
        mac = self._mac
        mac.now_us = now_us
        while mac.has_due_timer():
            _, timer, peer, attempt = mac.pop_timer()
            if timer == radio.ROUND_START:
                self._begin_round(max(peer, now_us // mac.schedule.round_us))
            elif timer == radio.SEND_BEACON:
                beacons.send_beacon(mac, self._status(), self._neighbours, [], [])
            elif timer == radio.DATA_PHASE:
                self._neighbours.close_round([], True)
                mac.clock.set(now_us, now_us)
                self.children.open_round(self._closes_us())
            elif timer == radio.SEND_NACK:
                self.children.send_nack(peer, attempt)
            elif timer == radio.SEND_DATA:
                self._send_acknowledgements()
            elif timer == radio.SEND_UPDATE:
                self._announce()
            elif timer == _SEND_ORDERS:
                self._send_orders(peer)
            else:
                self._close_round()
        return mac.step()

    def hear(self, now_us: int, started_us: int, frame: bytes, snr_db: int) -> Step | None:
        mac, kind = self._mac, frames.kind_of(frame)
        mac.now_us = now_us
        try:
            if kind == frames.DATA:
                self._hear_data(started_us, frame)
            elif kind == frames.BEACON:
                self._hear_beacon(frame, snr_db)
            elif kind == frames.JOIN:
                self._hear_join(started_us, frame)
            elif kind == frames.SOLICITATION:
                answer_solicitation(mac, started_us, frame)
            else:
                return None
        except MalformedFrameError:
            pass  # It is treated as lost.
        return mac.step()

    def _restore(self, kept: list[Checkpoint]) -> None:
        """Take up the children and the forecasts from checkpoints, or else the first tree."""
        last = kept[-1] if kept else Checkpoint(0, self._setup.roots, [], [])
        self.children.restore(last.roots[: self._capacity])
        for child, frequency in zip(self.children.all, last.frequencies, strict=False):
            child.frequency = frequency
        self._decoder.recall(each for checkpoint in kept for each in checkpoint.readings)

    def _make_decoder(self) -> Decoder:
        settings = self._setup.settings
        return Decoder(
            settings.seed,
            settings.grids,
            lambda sensor: self._setup.key_of(sensor),
            lambda sensor: self._setup.channels_of(sensor),
            lambda sensor: self._setup.exact_of(sensor),
        )

    def _begin_round(self, round_: int) -> None:
        mac, schedule = self._mac, self._mac.schedule
        mac.round = round_
        for neighbour in self._neighbours.all.values():
            neighbour.is_due = has_beacon(neighbour.node, round_)
        self._dispatcher.begin_round()
        for root in self._dispatcher.roots_due():
            if (at_us := schedule.orders_us(root, round_) - LEAD_US) >= mac.now_us:
                mac.set_timer(at_us, _SEND_ORDERS, root)
        timers = (
            (schedule.update_us(mac.node, 0, round_) - LEAD_US, radio.SEND_UPDATE),
            (schedule.beacon_us(mac.node, round_) - LEAD_US, radio.SEND_BEACON),
            (max(mac.now_us, round_ * schedule.round_us + schedule.control_us), radio.DATA_PHASE),
            (self._closes_us(), radio.SEND_DATA),
        )
        for at_us, timer in timers:
            if mac.now_us <= at_us <= self._closes_us():
                mac.set_timer(at_us, timer)
        mac.set_timer((round_ + 1) * schedule.round_us, radio.ROUND_START, round_ + 1)

    def _announce(self) -> None:
        mac, status = self._mac, self._status()
        for copy in range(UPDATE_COPIES if status.switch else 0):
            frequency = mac.schedule.control_frequency(mac.node, mac.round, copy)
            at_us = mac.now_us + LEAD_US + copy * mac.schedule.reply_us
            mac.send(
                frequency, frames.UPDATE, status.encode(frames.UPDATE, mac.round), at_us, SCHEDULED
            )

    def _send_orders(self, root: int) -> None:
        mac, child = self._mac, self.children.find(root)
        if child and (body := self._dispatcher.forwarder.frame_for([child])):
            frequency = mac.schedule.control_frequency(root, mac.round)
            mac.send(frequency, frames.UPDATE, body, mac.now_us + LEAD_US, USEFUL)

    def _closes_us(self) -> int:
        mac = self._mac
        return mac.schedule.data_us(mac.node, 0, mac.round) - LEAD_US

    def _reading_round(self) -> int:
        return self._mac.round // self._mac.settings.rounds_per_reading

    def _status(self) -> Status:
        node = self._mac.node
        status = Status(Route(0, 0, 0, frames.base_hint(node), 0, self._mac.round), 0, node)
        status.route.is_calibrated, status.switch = True, self._dispatcher.switch()
        status.has_room = len(self.children.all) < self._capacity - _SPARE_ROOTS
        status.wants_links = self._setup.has_other_bases
        return status

    def _hear_beacon(self, frame: bytes, snr_db: int) -> None:
        beacon = beacons.read_beacon(self._mac, frame)
        if beacon is not None and beacon.round == self._mac.round:
            self.children.note_status(beacon.sender, beacon.status)
            if neighbour := self._neighbours.discover(beacon.sender, 0, []):
                neighbour.note_beacon(beacon.round, snr_db)

    def _hear_join(self, started_us: int, frame: bytes) -> None:
        request = joining.read_request(self._mac, frame)
        if request is not None:
            status, is_known = self._status(), self._setup.channels_of(request.sender) is not None
            is_spare = request.is_urgent and len(self.children.all) < self._capacity
            verdict = self.children.admit(request, 0, is_known and (status.has_room or is_spare))
            at_us = started_us + joining.answer_delay_us(self._mac, 1)
            joining.send_answer(self._mac, at_us, status, [(request.sender, verdict)])

    def _hear_data(self, started_us: int, frame: bytes) -> None:
        mac = self._mac
        for window in mac.windows_at(started_us):
            if mac.signer.unseal(mac.round, window.peer, 0, frame) is not None:
                self.children.hear(window, started_us, frame)
                return

    def _solve(self, root: int, sensors: list[int], reader: BitReader, is_last: bool) -> bool:
        result = self._decoder.decode(self._reading_round(), root, sensors, reader, is_last)
        self._pass_on(result.readings)
        return result.wants_more

    def _pass_on(self, recovered: Iterable[Recovered]) -> None:
        by_round: dict[int, list[Readings]] = defaultdict(list)
        for each in recovered:
            by_round[each.round].append(_readings(each))
            self._recovered.append(each)
        for round_, readings in by_round.items():
            for delivery in split_by_area(self._setup.area_of, self._mac.node, round_, readings):
                self._areas[self._reading_round()].add(delivery.area)
                self._deliver(delivery)

    def _send_acknowledgements(self) -> None:
        """Acknowledge the children, whose readings are already in the journal.

        A gateway leaves only about 60 ms for this. Closing the round solves sums and writes to
        disk, and so waits until the frames are on the air.
        """
        mac, schedule, at_us = self._mac, self._mac.schedule, self._closes_us() + LEAD_US
        self.children.close_round()
        is_reading = mac.round % mac.settings.rounds_per_reading == 0
        acks = [
            (child.node, child.outcome, self._decoder.feedback(child.node) if is_reading else 0)
            for child in self.children.all
        ]
        body = frames.encode_base_acks(mac.round, acks)
        for copy in range(BASE_COPIES):
            frequency = schedule.data_frequency(mac.node, mac.round, copy)
            mac.send(frequency, 0, body, at_us + copy * schedule.copy_us, SCHEDULED)
        if is_reading:
            mac.set_timer(at_us + (BASE_COPIES - 1) * schedule.copy_us, _CLOSE_ROUND)

    def _close_round(self) -> None:
        """Try older sums again, and tell the engine that no more will come in time."""
        base, round_ = self._mac.node, self._reading_round()
        self._pass_on(self._decoder.close_round(round_))
        health = [_health(report) for report in self.children.reports]
        heaviest = max((len(child.membership.members) for child in self.children.all), default=0)
        reports = [(each.sensor, each.version, each.links) for each in self.children.reports]
        is_beside_lost = any(each.is_beside_lost for each in self.children.reports)
        self._mailbox.news.append(News(base, self._mac.round, heaviest, is_beside_lost, reports))
        self.children.reports.clear()
        for delivery in split_by_area(self._setup.area_of, base, round_, (), health):
            self._deliver(delivery)
        for area in sorted({base, *self._areas[round_], *self._areas[round_ - 1]}):
            self._deliver(Delivery(area, base, round_, closes_round=True))
        self._areas = defaultdict(set, {round_: self._areas[round_]})
        roots = [(child.node, child.slot, child.membership.members) for child in self.children.all]
        frequencies = [child.frequency for child in self.children.all]
        Checkpoint(round_, roots, frequencies, self._recovered).keep(self._shelf)
        self._recovered = []


def _readings(recovered: Recovered) -> Readings:
    failed = (recovered.low == -1) & (recovered.high == -1)
    sensors, low, high = (
        tuple(each[~failed].tolist()) for each in (recovered.ids, recovered.low, recovered.high)
    )
    return Readings(recovered.channel, sensors, low, high, tuple(recovered.ids[failed].tolist()))


def _health(report: HealthReport) -> Health:
    return Health(
        report.sensor,
        report.parent,
        report.used_mc / MC_PER_MAH,
        report.celsius,
        report.restarts,
        report.etx_tenths / 10,
    )
