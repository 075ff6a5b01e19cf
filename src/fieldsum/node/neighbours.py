"""The neighbour table, and an estimate of each link in both directions.

The inbound link is measured on the neighbour's beacons, and their SNR stands in for the samples
that a new neighbour lacks. For the outbound link, each beacon lists in a Bloom filter whom its
sender hears well, and a parent says of each message whether it came at the first attempt.
Ratios are in 256ths.
"""

from typing import Final

from fieldsum.node.link import Peer
from fieldsum.protocol.frames import ANY_ROOT, FILTER_BITS, FREQUENCY_BITS, MAX_HOPS, Status
from fieldsum.protocol.schedule import BEACON_ROUNDS, mix

ONE: Final = 256
GOOD_PRR: Final = 154
"""A neighbour that is heard this well is listed in the filter, and may be a helper."""
MAX_NEIGHBOURS: Final = 28

_BEST_PRIOR: Final = 205
_WORST_PRIOR: Final = 64
_EDGE_DB: Final = -3
"""Under this SNR a link is near its edge."""
_PRR_PER_DB: Final = 24
_PRIOR_SAMPLES: Final = 6
_MEMORY: Final = 24
"""The samples after which an estimate becomes a moving average."""
_SNR_MEMORY: Final = 4
_DB: Final = 16
_BLOCKED_MISSES: Final = 4
"""A good link loses so many beacons in a row once in 300 times."""
_GONE_MISSES: Final = 8
_HEARSAY_MISSES: Final = 2
_UNLISTED_PERCENT: Final = 65
_UNTRIED_PRR: Final = 220
"""It is above the usual, so that a merely usual frequency is left for an untried one."""
_UNTRIED_SAMPLES: Final = 10
_SWITCH_MARGIN: Final = 14
_FEW: Final = 8
_FILTER: Final = 11


def filter_of(round_: int) -> int:
    """Return which of a node's two filters its beacon carries. Two make a false match rare."""
    return round_ // BEACON_ROUNDS % 2


def filter_bit(node: int, which: int) -> int:
    return 1 << mix(node, which, _FILTER) % FILTER_BITS


class Neighbour(Peer):
    def __init__(self, node: int, error_us: int) -> None:
        super().__init__(node, 0, error_us)
        self.status: Status | None = None
        """The last that it sent."""
        self.filters = [-1, -1]
        """A filter that has not been heard lists everyone."""
        self.bits = [filter_bit(node, 0), filter_bit(node, 1)]
        self.snr = 0
        """In sixteenths of a dB."""
        self.heard_round = -1
        self.is_due = False
        """This sensor is listening for its beacon."""
        self.shunned_until_round = 0
        self.wanted_slot = 0
        self.recruits = 0
        """The requests to be a helper that it has been sent, and has not confirmed."""
        self.is_recruited = False
        """It has been sent one since its last beacon, or that beacon confirmed the duty."""
        self._heard = 0
        self._samples = 0
        self._ratio = 0
        self._sent_samples = 0
        self._sent_ratio = 0

    def is_base(self) -> bool:
        return self.status is not None and self.status.route.hops == 0

    def route_to(self, base: int) -> bool:
        return self.status is not None and self.status.route.base == base

    def assume(self, percent: int) -> None:
        """Start from a survey's figure for both directions."""
        prr = percent * ONE // 100
        self._ratio, self._samples = _DB * prr, _PRIOR_SAMPLES
        self.snr, self._heard = _DB * (_EDGE_DB + (prr - _BEST_PRIOR) // _PRR_PER_DB), 1

    def note_beacon(self, round_: int, snr_db: int) -> None:
        self.heard_round = round_
        self._heard = min(self._heard + 1, _SNR_MEMORY)
        self.snr += (_DB * snr_db - self.snr) // self._heard
        if self._heard > 1 or self.is_due:  # The frame that reveals a neighbour is no fair sample.
            self._sample(True)
        self.misses, self.is_due = 0, False

    def note_duty(self, is_confirmed: bool) -> None:
        """Take what a helper's beacon says of whether it helps this sensor."""
        self.is_recruited = is_confirmed
        self.recruits = max(0, self.recruits - 1) if is_confirmed else self.recruits

    def note_missed(self, is_fair: bool) -> None:
        """Count a beacon that did not come. That is no fair sample if the clock may be to blame."""
        if is_fair:
            self._sample(False)
        self.misses, self.is_due = self.misses + 1, False

    def note_sent(self, is_heard: bool) -> None:
        """Take what a parent said of a first attempt."""
        self._sent_samples = min(self._sent_samples + 1, _MEMORY)
        self._sent_ratio += (
            (_DB * ONE if is_heard else 0) - self._sent_ratio
        ) // self._sent_samples

    def inbound(self) -> int:
        """Return the share of its frames that arrive here."""
        if not self._heard or self.misses >= _BLOCKED_MISSES:
            return 0
        prior = _BEST_PRIOR + (self.snr - _DB * _EDGE_DB) * _PRR_PER_DB // _DB
        weight = _PRIOR_SAMPLES * (3 if prior > _BEST_PRIOR and self._heard > 2 else 1)
        prior = max(_WORST_PRIOR, min(_BEST_PRIOR, prior))
        return (prior * weight + self._ratio * self._samples // _DB) // (weight + self._samples)

    def quality(self, bits: list[int]) -> int:
        """Return the PRR of the link's worse direction. `bits` are this sensor's in a filter."""
        inbound = self.inbound()
        guess = inbound if self.lists(bits) else inbound * _UNLISTED_PERCENT // 100
        samples = self._sent_samples
        outbound = (guess * _PRIOR_SAMPLES + self._sent_ratio * samples // _DB) // (
            _PRIOR_SAMPLES + samples
        )
        return (3 * min(inbound, outbound) + max(inbound, outbound)) // 4

    def has_margin(self) -> bool:
        return self.snr > _DB * (_EDGE_DB + 1)

    def lists(self, bits: list[int]) -> bool:
        """Return whether it says that it hears the node with these bits well."""
        return self.filters[0] & bits[0] != 0 and self.filters[1] & bits[1] != 0

    def is_gone(self) -> bool:
        return self.misses >= (_GONE_MISSES if self._heard else _HEARSAY_MISSES)

    def _sample(self, is_heard: bool) -> None:
        self._samples = min(self._samples + 1, _MEMORY)
        self._ratio += ((_DB * ONE if is_heard else 0) - self._ratio) // self._samples


class Frequencies:
    """How often a first attempt reaches the parent on each frequency. Outdoors they differ."""

    def __init__(self, count: int) -> None:
        count = min(count, 1 << FREQUENCY_BITS)
        self._ratios = [_DB * _UNTRIED_PRR] * count
        self._samples = [_UNTRIED_SAMPLES] * count

    def note(self, frequency: int, is_heard: bool) -> None:
        index = frequency % len(self._ratios)
        self._samples[index] = min(self._samples[index] + 1, 2 * _MEMORY)
        change = (_DB * ONE if is_heard else 0) - self._ratios[index]
        self._ratios[index] += change // self._samples[index]

    def best(self, present: int) -> int:
        """Return the present frequency, unless another promises clearly more."""
        count = len(self._ratios)
        best = present
        for step in range(1, count):
            least = self._ratios[best % count] + (_DB * _SWITCH_MARGIN if best == present else 0)
            if self._ratios[(present + step) % count] > least:
                best = (present + step) % count
        return best


class Neighbours:
    def __init__(self, node: int, capacity: int = MAX_NEIGHBOURS) -> None:
        self.all: dict[int, Neighbour] = {}
        self.bits = [filter_bit(node, 0), filter_bit(node, 1)]
        """This node's own, in others' filters."""
        self._node = node
        self._capacity = capacity

    def discover(self, node: int, error_us: int, kept: list[int]) -> Neighbour | None:
        """Return a node's entry. In a full table it may replace a poor link that is not `kept`."""
        if node in self.all or node == self._node:
            return self.all.get(node)
        if len(self.all) >= self._capacity:
            others = [
                each for each in self.all.values() if not (each.node in kept or each.is_base())
            ]
            prr, worst = min([(each.inbound(), each.node) for each in others] or [(ONE, 0)])
            if prr >= GOOD_PRR and node not in kept:
                return None
            self.all.pop(worst, None)
        self.all[node] = Neighbour(node, error_us)
        return self.all[node]

    def close_round(self, kept: list[int], has_route: bool) -> None:
        """Count the beacons that did not come, and forget the neighbours that have gone."""
        for neighbour in [each for each in self.all.values() if each.is_due]:
            if neighbour.is_base() and neighbour.misses == _GONE_MISSES - 1:
                neighbour.is_due = False  # It is kept: nobody else would tell of its return.
                continue
            neighbour.note_missed(has_route or not neighbour.misses)
            if has_route and neighbour.is_gone() and neighbour.node not in kept:
                del self.all[neighbour.node]

    def count(self, has_route: bool) -> int:
        """Return how many of the neighbours that are still heard have a route, or have none."""
        found = [
            each.status.route.exists()
            for each in self.all.values()
            if each.status and not each.misses
        ]
        return found.count(has_route)

    def have_lost_a_base(self, round_: int) -> bool:
        """Return whether a neighbour has just said that its base itself may be gone."""
        for each in self.all.values():
            route = each.status.route if each.status and each.heard_round == round_ else None
            if route and not route.exists() and route.root == ANY_ROOT and route.hops < MAX_HOPS:
                return True
        return False

    def are_few(self) -> bool:
        return len(self.good()) < _FEW

    def good(self) -> list[Neighbour]:
        """Return those that are heard well, in order of id."""
        return [self.all[node] for node in sorted(self.all) if self.all[node].inbound() >= GOOD_PRR]
