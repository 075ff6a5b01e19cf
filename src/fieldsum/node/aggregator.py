"""Gather a round's readings from a sensor's children, and encode them for its parent.

Hybrid compressive data gathering (Luo, Xiang and Rosenberg 2010): a light relay forwards whole
values, and a heavy one adds them into seeded sums. Each sensor estimates the information in its own
change, and the estimates are added on the way up, so the root knows in the same round how many sums
the base needs. It tells its children that number, so that next round they send enough to be added.

In a branch that would overflow a frame in a storm, each sensor widens its own cells.
"""

from fieldsum.node import merging
from fieldsum.node.deliveries import MEMORY_ROUNDS, Deliveries
from fieldsum.node.merging import UNIT_GAIN, Part
from fieldsum.node.surprise import OUTLIER, ChangeModel
from fieldsum.protocol.bitstream import BitReader, BitWriter
from fieldsum.protocol.payload import feedback, sums
from fieldsum.protocol.payload.grid import NO_READING, Grid, dither
from fieldsum.protocol.payload.groups import COST_UNIT, Group, read_groups, write_groups

_WHOLE_BITS = 5
"""A whole value seldom takes fewer."""
_ROUNDING_BITS = 6
"""More sums can take so many bits beyond their number."""
_COARSE_FROM, _FINE_FROM = 25, 21
"""Sensors in the branch, for each 100 bits of a fragment. See journal/a-heavy-branch.md."""
_DEFAULT_SUMS = 256
_FEWEST_TO_SUM = 20
"""Readings. Sums would save a lighter relay little, and it would be the last to hear of a storm."""
_URGENT_SUMS = 400
"""From this many sums, groups that fail to merge cost more than an update."""
_GAP_GAIN = 384
"""In 256ths: how much dearer a change is after a lost round."""
_TROUBLE, _MOST_TROUBLE = 8, 28
"""Rounds for which a failure is remembered. A small branch with more refreshes in every round."""
_OUTLIER_ALLOWANCE = 3 * COST_UNIT
"""Where there are outliers, the base's forecasts of the other readings are too sure."""


class Aggregator:
    """`exact` is a bit mask of this sensor's channels that are carried to the step."""

    def __init__(
        self, sensor_id: int, sensor_key: bytes, seed: int, grids: tuple[Grid, ...], exact: int = 0
    ) -> None:
        self.fragment_bits = 1792
        self._id, self._key, self._seed, self._grids = sensor_id, sensor_key, seed, grids
        self._exact = exact
        self._dithers = [dither(seed, sensor_id, channel) for channel in range(len(grids))]
        self._labels = [grid.label(seed) for grid in grids]
        self._models = [ChangeModel() for _ in grids]
        self._deliveries = Deliveries(sensor_id)
        self._round = self._sampled_round = self._observed_round = -1
        self._parts: list[Part] = []
        self._sent: list[Part] = []
        self.held: set[int] = set()
        self._parent = self._base = -1
        self._peak = 0
        self._is_coarse = False
        self._is_root = False  # As in the latest message.
        self._unacknowledged = 0  # Messages in a row.
        self._is_lost = self._is_behind = False  # This round's message, and the last round's.
        self._parent_scale = self._told_scale = feedback.NOTHING
        self._is_refresh_told = False
        self._trouble = 0
        self._load = 1  # The most sensors that it has held lately.
        self._total_cost = self._usual_cost = 0
        self._usual_sums = 0  # A moving average of what all my parts need together.

    def begin(self, round: int) -> None:
        """Close the last round, and forget its readings."""
        if self._id in self.held:
            self._is_behind = self._is_lost
            is_known = self._is_lost or not self._unacknowledged
            self._deliveries.settle(self._parts, self._sent, self._is_lost, is_known)
        self._round, self._parts, self._sent, self.held = round, [], [], set()
        self._is_lost = self._is_refresh_told = False

    def note_place(self, parent: int, base: int, peak: int, children: list[int]) -> None:
        """Take the sensor's place in the tree. `peak` is its root's load."""
        self._deliveries.note_children(children)
        if parent != self._parent:
            self._deliveries.note_missed(self._unacknowledged)
            if base != self._base >= 0:
                self._deliveries.refresh()
            self._parent_scale = feedback.NOTHING
        self._parent, self._base, self._peak = parent, base, peak
        limit = _FINE_FROM if self._is_coarse else _COARSE_FROM
        self._is_coarse = 100 * peak > limit * self.fragment_bits

    def add_child(self, child_id: int, ids: list[int], reader: BitReader) -> None:
        """Parse one child's payload. A malformed one raises, and changes nothing."""
        self._hold(child_id, ids, read_groups(reader, ids, self._grids, False))

    def add_own(self, readings: list[int | None]) -> None:
        """Add this sensor's readings, in steps. None stands for no probe, or a failed one."""
        group = Group([self._id], len(self._grids))
        widths, symbols = [], []
        for channel, grid in enumerate(self._grids):
            reading, symbol = readings[channel], NO_READING
            width = grid.width(self._is_coarse, self._exact >> channel & 1 == 1)
            if reading is not None:
                reading = min(max(reading, 0), grid.steps)
                symbol = grid.symbol(reading, width, self._dithers[channel])
                group.values[channel][self._id] = symbol
            cost = self._models[channel].observe(symbol, width)
            if cost == OUTLIER or self._round > self._sampled_round + MEMORY_ROUNDS:
                group.whole.add(self._id)
            group.cost += _OUTLIER_ALLOWANCE if cost == OUTLIER else cost
            widths.append(width)
            symbols.append(symbol)
        group.tag = sums.tag(self._key, self._round, self._id, self._labels, widths, symbols)
        if self._is_coarse:
            group.coarse.add(self._id)
            group.cost += 1 + group.cost // 8  # The estimate was fitted to fine cells.
        self._sampled_round = self._round
        self._unacknowledged += 1
        self._hold(self._id, group.ids, [group])

    def encode(
        self, max_bits: int, is_root: bool, rich: bool = False, allowed: set[int] | None = None
    ) -> tuple[list[int], BitWriter]:
        """Return the ids whose readings fit in `max_bits`, and their payload.

        `rich` doubles the sums, for a base that asked for more. A group is sent or dropped as one,
        since its tag cannot be split.
        """
        self._is_root = is_root
        self._observe_demand()
        parts = [p for p in self._parts if allowed is None or allowed.issuperset(p.group.ids)]
        gain = self._gain() * (2 if rich else 1)
        ids, writer = self._pack(parts, gain, merging.UNLIMITED)
        if writer.length > max_bits % self.fragment_bits:
            # Spare sums save the root about a bit a sensor, so no more are worth another fragment.
            parts, gain, least = self._what_fits(parts, gain, max_bits)
            bits = min(max(least, min(writer.length, self._peak)), max_bits)
            bits += (max_bits - bits) % self.fragment_bits
            ids, writer = self._pack(parts, gain, bits - least)
        self._sent = parts
        return ids, writer

    def note_outcome(self, is_delivered: bool) -> None:
        """Take the parent's word on this round's message."""
        self._is_lost = not is_delivered
        if is_delivered:
            self._unacknowledged = 0

    def set_feedback(self, value: int) -> None:
        """Take the feedback bits of the parent's frame."""
        is_asked = feedback.asks_refresh(value, self._id)
        trouble = min(self._trouble + (_TROUBLE if is_asked else -1), _MOST_TROUBLE + _TROUBLE)
        is_small_root = self._is_root and self._load * _WHOLE_BITS < self.fragment_bits
        self._trouble = max(0, trouble) if is_small_root else 0
        if is_asked or self._trouble > _MOST_TROUBLE:
            self._deliveries.refresh()
        elif feedback.NOTHING < value <= feedback.TOP_SCALE:
            self._parent_scale = value

    def feedback(self) -> int:
        """Return the feedback bits for this sensor's next frame."""
        if self._id in self.held:
            self._observe_demand()
        request = self._deliveries.request()
        if request:
            self._is_refresh_told = True
            return request
        self._told_scale = self._scale_for_children()
        return self._told_scale

    def feedback_is_urgent(self) -> bool:
        """Tell whether the children should hear `feedback()` before they next send."""
        if self._deliveries.request():
            return not self._is_refresh_told
        scale = self._scale_for_children()
        is_heavy = feedback.sums_of(scale) > _URGENT_SUMS and self._deliveries.has_summing_child()
        return is_heavy and scale >= self._told_scale + 2

    def _hold(self, child: int, ids: list[int], groups: list[Group]) -> None:
        groups = [group for group in groups if self.held.isdisjoint(group.ids)]
        for part in self._deliveries.assess(child, ids, groups) if groups else []:
            self.held.update(part.group.ids)
            self._parts.append(part)
            # All parts share the first one's tables: a heavy relay has no room for copies.
            group, first = part.group, self._parts[0].group
            if group is not first:
                for channel, values in enumerate(group.values):
                    if len(values) > len(first.values[channel]):
                        values, first.values[channel] = first.values[channel], values
                    first.values[channel].update(values)
                first.coarse.update(group.coarse)
                group.values, group.coarse = first.values, first.coarse

    def _scale_for_children(self) -> int:
        own = self._usual_sums * (_GAP_GAIN if self._is_behind else UNIT_GAIN) // UNIT_GAIN
        return feedback.code_for_sums(max(_with_reserve(own), self._wanted_sums()))

    def _gain(self) -> int:
        """Return the correction of the cost, in 256ths.

        The base learnt its own from ordinary rounds, so a discount does not apply to a rise.
        """
        gain = UNIT_GAIN
        if self._is_root and self._parent_scale:
            gain, cost = feedback.gain_of(self._parent_scale), merging.total_cost(self._parts)
            if gain < UNIT_GAIN and cost > self._usual_cost:
                gain = UNIT_GAIN - (UNIT_GAIN - gain) * self._usual_cost // cost
        return gain * _GAP_GAIN // UNIT_GAIN if self._is_behind else gain

    def _wanted_sums(self) -> int:
        """Return how many sums to send even if my own change needs fewer."""
        if self._is_root:
            return 0
        if self._parent_scale:
            return feedback.sums_of(self._parent_scale)
        return max(_DEFAULT_SUMS, min(2 * self._peak, self.fragment_bits * 3 // 4))

    def _observe_demand(self) -> None:
        """Once a round, update what is asked of the children from what this round needs."""
        if self._observed_round == self._round:
            return
        self._observed_round = self._round
        self._usual_cost += (self._total_cost - self._usual_cost) // 8
        self._total_cost = merging.total_cost(self._parts)
        # The news takes a round a hop, so allow for absent sensors and let the number fall slowly.
        held = max(1, len(self.held))
        self._load = max(held, self._load * 31 // 32)
        full = merging.sums_needed(self._total_cost * self._load // held, self._gain())
        self._usual_sums = max(full * 15 // 16, (7 * self._usual_sums + full) // 8)

    def _pack(self, parts: list[Part], gain: int, spare: int) -> tuple[list[int], BitWriter]:
        """Encode all of `parts`, with up to `spare` more bits for the sake of later merges."""
        # A root can be asked again, so it risks a little shortage to save a second group.
        bins = merging.partition(parts, gain * 7 // 8 if self._is_root else gain)
        groups: list[Group] = []
        for members in bins:
            length = merging.sums_needed(merging.total_cost(members), gain)
            wanted = self._wanted_sums()
            if groups or (len(bins) > 1 and 2 * wanted > self.fragment_bits):
                wanted = wanted * sum([len(part.group.ids) for part in members]) // len(self.held)
            extra = 0 if self._is_root else max(wanted, _with_reserve(length)) - length
            extra = max(extra, length if members[0].group.is_doubtful else 0)
            extra = min(extra, max(0, spare - _ROUNDING_BITS))
            spare -= extra + _ROUNDING_BITS
            groups.append(self._merge(members, length + extra))
            groups[-1].unconfirmed = self._deliveries.count_unconfirmed(groups[-1])
        return write_groups(groups, self._grids, self._is_root)

    def _merge(self, parts: list[Part], length: int) -> Group:
        """Merge parts into `length` sums, or into whole values if those are shorter."""
        if merging.available_sums(parts) < merging.UNLIMITED:
            return merging.merge(parts, length, self._seed)
        count = sum([part.count for part in parts])
        is_light = count < _FEWEST_TO_SUM and not self._is_root
        must_stay = all(len(part.group.whole) == len(part.group.ids) for part in parts)
        if not (is_light or must_stay or count * _WHOLE_BITS < length):
            whole_bits = self._bits(merging.merge(parts, 0, self._seed))
            summed = merging.merge(parts, length, self._seed)
            if self._bits(summed) < whole_bits:
                return summed
        return merging.merge(parts, 0, self._seed)

    def _bits(self, group: Group) -> int:
        return write_groups([group], self._grids, self._is_root)[1].length

    def _what_fits(
        self, parts: list[Part], gain: int, max_bits: int
    ) -> tuple[list[Part], int, int]:
        """Give up some margin, and then parts: the doubtful first, and then the smallest.

        Return the parts that are left, the gain, and the fewest bits that they take.
        """
        bits = self._pack(parts, gain, 0)[1].length
        while bits > max_bits and gain > self._gain() * 3 // 4:
            gain = gain * 7 // 8
            bits = self._pack(parts, gain, 0)[1].length
        if bits <= max_bits:
            return parts, gain, bits
        order = [
            (part.group.is_doubtful, -len(part.group.ids), index)
            for index, part in enumerate(parts)
        ]
        sent: list[Part] = []
        bits, gain = 0, self._gain()
        for _, _, index in sorted(order):
            trial = sent + [parts[index]]  # noqa: RUF005 (MicroPython has no [*x])
            trial_bits = self._pack(trial, gain, 0)[1].length
            # Later hops must carry what is added by choice, and their own.
            if trial_bits <= (max_bits * 7 // 8 if sent and not self._is_root else max_bits):
                sent, bits = trial, trial_bits
        return sent, gain, bits


def _with_reserve(length: int) -> int:
    """Add the sums that a root may need after all. A large branch's failure is the dearest."""
    return length * 9 // 8 + 24 + min(length * length // 8000, length // 5)
