"""Medium access: a node's receive windows, timers and sends, merged into one `Step`.

Every part of a node books the radio here. Times are local (the node's own crystal) unless a name
says network time.
"""

from typing import Final

from fieldsum.node.budget import AirtimeBudget, Budget
from fieldsum.node.clock import Clock
from fieldsum.protocol.hardware import COMPUTE_US, NEVER_US, PREAMBLE_US, Listen, Send, Step
from fieldsum.protocol.keys import Signer
from fieldsum.protocol.schedule import LEAD_US, Schedule
from fieldsum.protocol.settings import Settings

# What a window is for. Frames that name their sender need none of their own.
ANY_FRAME: Final = 0
CHILD_DATA: Final = 1
PARENT_DATA: Final = 2
WARD_DATA: Final = 3
NACK_FOR_ME: Final = 4
NACK_FOR_WARD: Final = 5
UPDATE: Final = 6
JOIN_ANSWER: Final = 7

# Timers.
ROUND_START: Final = 0
CHOOSE_PARENT: Final = 1
SEND_JOIN: Final = 2
JOINS_OVER: Final = 3
CHOOSE_INVITER: Final = 4
SEND_UPDATE: Final = 5
SEND_BEACON: Final = 6
DATA_PHASE: Final = 7
SEND_NACK: Final = 8
SEND_DATA: Final = 9
SOLICIT: Final = 10
SEARCH: Final = 11
SEND_ANSWER: Final = 12
SEND_RECRUIT: Final = 13

REPLY_GUARD_US: Final = 500
"""For a frame whose time is counted from one that has just been sent."""
_GATEWAY_GAP_US: Final = 43_000
"""What a LoRa gateway needs between frames."""
_SENSOR_GAP_US: Final = 1_000
_TIMESTAMP_ERROR_US: Final = 100


class Window:
    """`count` chances to hear one peer, the first of them at `expected_us`."""

    def __init__(self, purpose: int, peer: int, attempt: int, expected_us: int, listen: Listen):
        self.purpose = purpose
        self.peer = peer
        self.attempt = attempt
        self.expected_us = expected_us
        self.listen = listen
        self.shuts_us = listen.start_us + (listen.count - 1) * listen.period_us + listen.length_us

    def delayed(self, by_us: int) -> "Window":
        old = self.listen
        listen = Listen(
            old.frequency, old.start_us + by_us, old.length_us, old.count, old.period_us
        )
        return Window(self.purpose, self.peer, self.attempt, self.expected_us + by_us, listen)

    def is_open(self, at_us: int) -> bool:
        listen = self.listen
        offset_us = at_us - listen.start_us + _TIMESTAMP_ERROR_US
        if offset_us < 0 or at_us > self.shuts_us:
            return False
        return listen.count == 1 or offset_us % listen.period_us <= listen.length_us


class Mac:
    def __init__(self, node: int, settings: Settings, is_base: bool) -> None:
        self.node = node
        self.settings = settings
        self.schedule = Schedule(settings)
        self.signer = Signer(settings.network_key)
        self.clock = Clock(settings.round_us, settings.clock_ppm)
        self.budget = AirtimeBudget(self.schedule) if is_base else Budget(self.schedule)
        self.is_base = is_base
        self.now_us = 0
        self.round = 0
        self.reserved_us = 0
        """When the node will send its next scheduled frame. No other may be booked across that."""
        self.sent_us = 0
        self.listened_us = 0
        self.wakeups = 0
        self.frames = 0
        """With the three before: what the radio has done, for the charge meter."""
        self._windows: list[Window] = []
        self._listens: tuple[Listen, ...] = ()
        self._is_changed = False
        self._timers: list[tuple[int, int, int, int]] = []
        self._outbox: list[Send] = []
        self._sending: list[tuple[int, int]] = []
        self._scan: Listen | None = None

    def expect(
        self,
        purpose: int,
        peer: int,
        attempt: int,
        frequency: int,
        at_us: int,
        guard_us: int,
        count: int = 1,
        period_us: int = 0,
    ) -> None:
        """Listen for a frame that should start at `at_us`, give or take `guard_us`."""
        listen = Listen(frequency, at_us - guard_us, 2 * guard_us + PREAMBLE_US, count, period_us)
        window = Window(purpose, peer, attempt, at_us, listen)
        if count > 0 and window.shuts_us > self.now_us:
            self._windows.append(window)
            self.listened_us += count * listen.length_us
            self.wakeups += count
            self._is_changed = True

    def scan(self, frequency: int, from_us: int, until_us: int) -> None:
        """Listen between these times whenever no window is open. It replaces the last scan."""
        last, from_us = self._scan, max(from_us, self.now_us)
        if last is not None:
            unused_us = last.start_us + last.length_us - max(last.start_us, self.now_us)
            self.listened_us -= max(0, unused_us)
        self._scan = Listen(frequency, from_us, until_us - from_us) if from_us < until_us else None
        self.listened_us += max(0, until_us - from_us)
        self._is_changed = True

    def close_windows(self, purpose: int, peer: int) -> None:
        kept = []
        for window in self._windows:
            if window.purpose != purpose or window.peer != peer:
                kept.append(window)
            elif window.shuts_us > self.now_us:
                listen = window.listen
                self.listened_us -= min(
                    listen.count * listen.length_us, window.shuts_us - self.now_us
                )
                self._is_changed = True
        self._windows = kept

    def would_deafen(self, from_us: int, until_us: int, peer: int) -> bool:
        """Return whether a child other than `peer` is due to send between these times."""
        for window in self._windows:
            if window.purpose == CHILD_DATA and window.peer != peer and window.attempt == 0:
                ends_us = window.shuts_us + self.schedule.spacing_us // 2
                if window.listen.start_us < until_us and from_us < ends_us:
                    return True
        return False

    def note_received(self, size: int) -> None:
        """Meter a frame, and a quarter more for those that were received in vain."""
        self.listened_us += self.settings.air_us(size) * 5 // 4
        self.frames += 1

    def windows_at(self, started_us: int) -> list[Window]:
        """Return the windows that were open when a frame started."""
        return [window for window in self._windows if window.is_open(started_us)]

    def set_timer(self, at_us: int, timer: int, peer: int = 0, attempt: int = 0) -> None:
        timers, entry = self._timers, (at_us, timer, peer, attempt)
        place = len(timers)
        while place and timers[place - 1][0] > at_us:
            place -= 1
        timers.insert(place, entry)

    def cancel_timer(self, timer: int, peer: int = 0) -> None:
        self._timers = [entry for entry in self._timers if entry[1] != timer or entry[2] != peer]

    def has_due_timer(self) -> bool:
        return bool(self._timers) and self._timers[0][0] <= self.now_us

    def pop_timer(self) -> tuple[int, int, int, int]:
        """Remove the first timer, and return its time, kind, peer and attempt."""
        return self._timers.pop(0)

    def synchronise(self, late_us: int, is_calibrated: bool) -> None:
        """Follow a source whose frame came this late, and move all plans with the clock."""
        self.clock.synchronise(self.now_us, -late_us, is_calibrated)
        self._timers = [(at_us + late_us, t, peer, a) for at_us, t, peer, a in self._timers]
        self.reserved_us += late_us
        if abs(late_us) > REPLY_GUARD_US:
            self._windows = [window.delayed(late_us) for window in self._windows]
            self._is_changed = True

    def clear(self) -> None:
        """Forget every window and timer, as when the clock has jumped."""
        self.scan(0, 0, 0)
        self._windows, self._timers = [], []

    def send(self, frequency: int, context: int, body: bytes, at_us: int, reserve: int) -> bool:
        """Sign and commit a frame. Return False if it is too late, or over the budget."""
        frame = self.signer.seal(self.round, self.node, context, body)
        return self.send_sealed(frequency, frame, at_us, reserve)

    def send_sealed(self, frequency: int, frame: bytes, at_us: int, reserve: int) -> bool:
        air_us = self.settings.air_us(len(frame))
        end_us = at_us + air_us + (_GATEWAY_GAP_US if self.is_base else _SENSOR_GAP_US)
        self._sending = [span for span in self._sending if span[1] > self.now_us]
        for from_us, until_us in self._sending:
            if from_us < end_us and at_us < until_us:
                return False
        is_in_the_way = (
            self.now_us + LEAD_US < self.reserved_us < end_us
            and at_us < self.reserved_us + self.schedule.spacing_us
        )
        if is_in_the_way or at_us < self.now_us + COMPUTE_US:
            return False
        if not self.budget.spend(at_us, self.round, air_us, reserve):
            return False
        self._sending.append((at_us, end_us))
        self._outbox.append(Send(frequency, frame, at_us))
        self.sent_us += air_us
        self.wakeups += 1
        self.frames += 1
        return True

    def step(self) -> Step:
        """Return what the hardware must do. A step holds one send, so more need a wake-up each."""
        if self._is_changed:
            # A frame is heard when it ends, which may be after its window has shut.
            heard_by_us, self._is_changed = self.now_us - self.schedule.spacing_us, False
            self._windows = [window for window in self._windows if window.shuts_us > heard_by_us]
            self._listens = () if self.is_base else self._plan_listens()
        send = self._outbox.pop(0) if self._outbox else None
        if self._outbox:
            return Step(send, self._listens, self.now_us)
        return Step(send, self._listens, self._timers[0][0] if self._timers else NEVER_US)

    def _plan_listens(self) -> tuple[Listen, ...]:
        """Return the windows, and the pieces of the scan that lie between them."""
        listens = [window.listen for window in self._windows if window.shuts_us > self.now_us]
        scan = self._scan
        if scan is not None and scan.start_us + scan.length_us > self.now_us:
            from_us, until_us = scan.start_us, scan.start_us + scan.length_us
            others = [each for each in listens if each.frequency != scan.frequency]
            spans = [(each.start_us, each.start_us + each.length_us) for each in others]
            spans.append((until_us, until_us))
            for opens_us, shuts_us in sorted(spans):
                length_us = min(opens_us, until_us) - from_us
                if length_us > 0:
                    listens.append(Listen(scan.frequency, from_us, length_us))
                from_us = max(from_us, shuts_us)
        return tuple(listens)
