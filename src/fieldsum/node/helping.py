"""A helper's side of a link: overhear a neighbour's message, and repeat it if its parent asks.

The neighbour, its **ward**, recruits each new helper with a request, and names them all in each
beacon. A helper confirms its wards in its own.
"""

from typing import Final

from fieldsum.node import link
from fieldsum.node.budget import IMPORTANT, USEFUL
from fieldsum.node.link import Inbound
from fieldsum.node.mac import NACK_FOR_WARD, WARD_DATA, Mac, Window
from fieldsum.node.neighbours import Neighbours
from fieldsum.protocol import frames
from fieldsum.protocol.bitstream import BitReader
from fieldsum.protocol.frames import Beacon, Request
from fieldsum.protocol.hardware import NEVER_US
from fieldsum.protocol.schedule import NACKS, POSITIONS, hint

_MOST_WARDS: Final = 7
_LEAST_PRR: Final = 110
"""It refuses a ward whose parent it hears worse than this, in 256ths."""
_WARD_WEIGHT: Final = 12
_LEASE_ROUNDS: Final = 6
"""A ward that is not heard for so long is given up."""
_PARENT_GUARD_US: Final = 1_500
"""How far a ward's parent's clock may be from the ward's."""
_HEAVY_WEIGHT: Final = 64
"""A helper above this weight leaves the first NACK to the child."""
_TURNS: Final = 3
"""It listens for so many NACKs."""


def helper_hint(helper: int, ward: int) -> int:
    return hint(helper, ward, frames.HELPER_BITS)


class Ward(Inbound):
    def __init__(self, node: int, error_us: int) -> None:
        super().__init__(node, 0, error_us)
        self.seat = 0
        self.seats = 0
        self.weight = 0
        self.repair = link.Repair(node, 0, 1, 0, 0, 0)


class Helping:
    def __init__(self, mac: Mac, neighbours: Neighbours) -> None:
        self._neighbours = neighbours
        self.wards: dict[int, Ward] = {}
        self._own_weight = 0
        self._mac = mac

    def note_beacon(self, beacon: Beacon, error_us: int) -> None:
        """Take up, or give up, the duty that a beacon gives this sensor."""
        status, name = beacon.status, helper_hint(self._mac.node, beacon.sender)
        if name not in beacon.helpers:
            self.wards.pop(beacon.sender, None)
            return
        request = Request(beacon.sender, status.slot, status.frequency)
        request.seat, request.seats = 1 + beacon.helpers.index(name), 1 + len(beacon.helpers)
        request.weight, request.parent = status.weight, status.parent
        self.consider(request, error_us)

    def consider(self, request: Request, error_us: int) -> None:
        """Take up a duty, unless the ward is wrong to think that its parent is within reach."""
        parent = self._neighbours.all.get(request.parent)
        if parent is not None and parent.inbound() >= _LEAST_PRR:
            self.enlist(request, error_us)
        else:
            self.wards.pop(request.sender, None)

    def enlist(self, request: Request, error_us: int) -> None:
        """Take up a duty. If that makes too many, give up the lightest ward."""
        node, wards = request.sender, self.wards
        ward = wards[node] = wards.get(node) or Ward(node, error_us)
        ward.slot, ward.frequency, ward.weight = request.slot, request.frequency, request.weight
        ward.seat, ward.seats, ward.misses = request.seat, request.seats, 0
        if len(wards) > _MOST_WARDS:
            del wards[min([(each.weight, each.node) for each in wards.values()])[1]]

    def weight(self) -> int:
        """Return what its wards drain, on the scale of `objective.weight`."""
        return sum([_WARD_WEIGHT + ward.weight // _WARD_WEIGHT for ward in self.wards.values()])

    def open_round(self, own_weight: int) -> None:
        """Listen for each ward's message, and for the NACKs that may follow it."""
        mac, self._own_weight = self._mac, own_weight
        for ward in [self.wards[node] for node in sorted(self.wards)]:
            ward.misses, ward.fragments = ward.misses + 1, {}
            if ward.misses > _LEASE_ROUNDS:
                del self.wards[ward.node]
            else:
                ward.listen(mac, WARD_DATA)
                self._await_nacks(ward, ward.guard_us(mac))

    def hear(self, window: Window, started_us: int, frame: bytes) -> None:
        """Keep a fragment, and with the first of them correct the times of the NACKs."""
        mac, ward = self._mac, self.wards.get(window.peer)
        if ward is None:
            return
        is_first, ward.misses = not ward.fragments, 0
        ward.take(mac, window, started_us, frame)
        if frames.decode_fragment(frame)[0] == 0:
            header = frames.read_header(BitReader(frame[1:]), mac.round)
            if header.next_slot:
                ward.slot, ward.frequency = header.next_slot, header.next_frequency
        if is_first and window.attempt == 0:
            self._await_nacks(ward, ward.error_us + 2 * mac.clock.error_us)

    def _await_nacks(self, ward: Ward, guard_us: int) -> None:
        guard_us += _PARENT_GUARD_US
        ward.repair = link.Repair(ward.node, ward.seat, ward.seats, ward.due_us, guard_us, NEVER_US)
        ward.repair.listen(self._mac, 1 if self._own_weight > _HEAVY_WEIGHT else 0, _TURNS)

    def answer(self, window: Window, started_us: int, flags: int, held: int) -> None:
        """Repeat the fragments that it is this helper's turn to."""
        mac, ward, schedule = self._mac, self.wards.get(window.peer), self._mac.schedule
        if ward is None or flags:
            mac.close_windows(NACK_FOR_WARD, window.peer)
            return
        attempt, frequency = window.attempt, window.listen.frequency
        ward.repair.listen(mac, attempt, _TURNS)
        missing = [index for index in range(ward.count) if not held >> index & 1]
        reserve = IMPORTANT if attempt > 1 and ward.weight >= self._own_weight else USEFUL
        first_us = started_us + schedule.reply_us
        for position, index in link.turns(ward.seat, ward.seats, attempt, missing):
            at_us, frame = first_us + position * schedule.spacing_us, ward.fragments.get(index)
            if frame is None and position == 0 and attempt >= link.FIRST_RELAY:
                context = link.nack_context(NACKS + attempt)
                frame = mac.signer.seal(mac.round, ward.node, context, frames.encode_nack(0, held))
            if frame and not mac.would_deafen(at_us, at_us + mac.settings.air_us(len(frame)), -1):
                mac.send_sealed(frequency, frame, at_us, reserve)
        if len(ward.fragments) < ward.count:
            link.await_answers(mac, WARD_DATA, ward.node, attempt, started_us, POSITIONS - 1)
