"""Gather a round's readings from a sensor's children, and encode them for its parent.

Hybrid compressive data gathering (Luo, Xiang and Rosenberg 2010): a light relay forwards whole
values, and a heavy one adds them into seeded sums. Each sensor estimates the information in its own
change, and the estimates are added on the way up, so the root knows in the same round how many sums
the base needs. It tells its children that number, so that next round they send enough to be added.

Sums are of no use to a base that does not know the sensors' recent values. A relay therefore keeps
the values of sensors that are new to it whole, and keeps sums that it cannot vouch for apart. If
the base cannot solve those, it asks for a refresh: whole values, once.
"""

from fieldsum.node import merging
from fieldsum.node.deliveries import Deliveries
from fieldsum.node.merging import Part
from fieldsum.node.overload import Coarsening
from fieldsum.node.refresh import WHOLE_BITS, Refresh
from fieldsum.node.surprise import OUTLIER, ChangeModel
from fieldsum.protocol.bitstream import BitReader, BitWriter
from fieldsum.protocol.payload import feedback, sums
from fieldsum.protocol.payload.grid import NO_READING, Grid, dither
from fieldsum.protocol.payload.groups import COST_UNIT, Group, read_groups, write_groups

_GROUP_BITS = 48
"""About what a group takes beside its sums."""
_DEFAULT_SUMS = 256
_FEWEST_TO_SUM = 20
"""Readings. Sums would save a lighter relay little, and it would be the last to hear of a storm."""
_URGENT_SUMS = 600
"""From this many sums, groups that fail to merge cost more than a beacon."""
_UNIT_GAIN = 256
_OUTLIER_ALLOWANCE = 3 * COST_UNIT
"""Where there are outliers, the base's forecasts of the other readings are too sure."""


class Aggregator:
    """`exact` is a bit mask of this sensor's channels that are carried to the step."""

    def __init__(
        self, sensor_id: int, sensor_key: bytes, seed: int, grids: tuple[Grid, ...], exact: int = 0
    ) -> None:
        self.sustainable_bits = 1792
        self._id, self._key, self._seed, self._grids = sensor_id, sensor_key, seed, grids
        self._exact = exact
        self._dithers = [dither(seed, sensor_id, channel) for channel in range(len(grids))]
        self._labels = [grid.label(seed) for grid in grids]
        self._models = [ChangeModel() for _ in grids]
        self._deliveries = Deliveries()
        self._refresh = Refresh()
        self._coarsening = Coarsening()
        self._round = -1
        self._parts: list[Part] = []
        self._held: set[int] = set()
        self._is_root = False  # This and the next are as in the latest message.
        self._max_bits = merging.UNLIMITED
        self._parent_scale = feedback.NOTHING  # The latest code from 1 to CAUTION.
        self._told_scale = feedback.NOTHING
        self._observed_round = -1
        self._total_cost = self._usual_cost = 0
        self._usual_sums = 0  # A moving average of what all my parts need together.

    def begin(self, round: int) -> None:
        """Forget the last round's readings."""
        self._round = round
        self._parts = []
        self._held = set()
        self._refresh.begin_round(round, self._is_cautious())
        self._coarsening.begin_round(round)

    def add_child(self, child_id: int, ids: list[int], reader: BitReader) -> None:
        """Parse one child's payload. A malformed one raises, and changes nothing."""
        for group in read_groups(reader, ids, self._grids, False):
            self._hold(child_id, group)

    def add_own(self, readings: list[int | None]) -> None:
        """Add this sensor's readings, in steps. None stands for no probe, or a failed one."""
        group = Group([self._id], len(self._grids))
        widths, symbols = [], []
        for channel, grid in enumerate(self._grids):
            reading, symbol = readings[channel], NO_READING
            width = grid.width(self._coarsening.now, self._exact >> channel & 1 == 1)
            if reading is not None:
                reading = min(max(reading, 0), grid.steps)
                symbol = grid.symbol(reading, width, self._dithers[channel])
                group.values[channel][self._id] = symbol
            cost = self._models[channel].observe(symbol, width)
            if cost == OUTLIER:
                group.outliers.append((self._id, channel))
                group.cost += _OUTLIER_ALLOWANCE
            else:
                group.cost += cost
            widths.append(width)
            symbols.append(symbol)
        group.tag = sums.tag(self._key, self._round, self._id, self._labels, widths, symbols)
        if self._coarsening.now:
            group.coarsening[self._id] = self._coarsening.now
        self._hold(self._id, group)

    def encode(
        self, max_bits: int, is_root: bool, rich: bool = False, allowed: set[int] | None = None
    ) -> tuple[list[int], BitWriter]:
        """Return the ids whose readings fit in `max_bits`, and their payload.

        `rich` doubles the sums, for a base that asked for more. A group is sent or dropped as one,
        since its tag cannot be split.
        """
        self._is_root, self._max_bits = is_root, max_bits
        self._deliveries.settle(self._round, is_root)
        self._observe_demand()
        parts = [p for p in self._parts if allowed is None or allowed.issuperset(p.group.ids)]
        for part in parts:
            self._assess(part)
        self._refresh.note_parts(parts)
        parts = [p for p in parts if not self._refresh.is_held_back(p.child, self._round)]
        gain = self._gain() * (2 if rich else 1)
        ids, writer = self._pack(parts, gain, True)
        sent = parts
        if writer.length > self._with_headroom(max_bits):
            sent, ids, writer = self._pack_what_fits(parts, gain, max_bits)
        doubtful = {sensor for part in sent if part.is_doubtful for sensor in part.group.ids}
        self._deliveries.note_sent(self._round, ids, doubtful)
        if self._refresh.is_insisting:
            self._deliveries.forget_doubtful()
        if len(sent) < len(parts):
            self._refresh_dropped([part for part in parts if part not in sent])
        return ids, writer

    def set_feedback(self, value: int) -> None:
        """Take the feedback bits of the parent's frame."""
        rounds = feedback.refresh_rounds(value, self._id)
        doubtful = sum([len(part.group.ids) for part in self._parts if part.is_doubtful])
        if rounds or (value == feedback.REFRESH_DOUBTFUL and 2 * doubtful > len(self._held)):
            self._refresh.note_asked(self._round)
        if rounds:
            self._refresh_all(rounds)
        elif value == feedback.REFRESH_DOUBTFUL:
            self._deliveries.forget_doubtful()
            self._refresh.insist()
        elif feedback.COARSEN <= value < feedback.REFRESH_DOUBTFUL:
            self._coarsening.order(value - feedback.COARSEN)
        elif feedback.NOTHING < value <= feedback.CAUTION:
            self._parent_scale = value
            self._usual_sums = max(self._usual_sums, self._needed_sums() * 15 // 16)

    def feedback(self) -> int:
        """Return the feedback bits for this sensor's next frame."""
        if self._id in self._held:
            self._observe_demand()
        if self._refresh.request and not self._is_cautious():
            self._refresh.is_untold = False
            return self._refresh.request
        if self._coarsening.is_due():
            return feedback.COARSEN + self._coarsening.tell()
        self._told_scale = self._scale_for_children()
        return self._told_scale

    def feedback_is_urgent(self) -> bool:
        """Tell whether the children should hear `feedback()` before the next round."""
        if self._is_cautious():
            return self._refresh.has_summing_child and self._told_scale != feedback.CAUTION
        if self._refresh.request:
            return self._refresh.is_untold
        if self._coarsening.is_untold:
            return self._refresh.load > 1
        scale = self._scale_for_children()
        is_heavy = feedback.sums_of(scale) > _URGENT_SUMS
        return is_heavy and self._refresh.has_summing_child and scale >= self._told_scale + 2

    def note_undelivered(self) -> None:
        """Record that the parent missed the last message."""
        self._deliveries.note_lost()

    def note_new_parent(self) -> None:
        """Record that the next message takes another path, perhaps to another base."""
        self._deliveries.forget_all()
        self._parent_scale = feedback.NOTHING

    def _hold(self, child: int, group: Group) -> None:
        if self._held.isdisjoint(group.ids):
            self._held.update(group.ids)
            self._parts.append(Part(child, group))

    def _refresh_all(self, rounds: int) -> None:
        self._deliveries.forget_all()
        self._refresh.start(self._round, rounds, self._max_bits, self.sustainable_bits)

    def _refresh_dropped(self, dropped: list[Part]) -> None:
        """Ask again for whole values that did not fit: the child takes them for delivered."""
        unknown = [part for part in dropped if 2 * len(part.unknown) > len(part.group.ids)]
        if unknown and self._deliveries.is_empty() and not self._refresh.is_spreading(self._round):
            self._refresh_all(2)
        elif unknown:
            self._refresh.ask_one(unknown[0].child)

    def _is_cautious(self) -> bool:
        if not self._is_root:
            return self._parent_scale == feedback.CAUTION
        is_small = WHOLE_BITS * self._refresh.load <= 2 * self.sustainable_bits
        return is_small and self._refresh.is_troubled()

    def _scale_for_children(self) -> int:
        if self._is_cautious():
            return feedback.CAUTION
        own = feedback.code_for_sums(_with_reserve(self._usual_sums))
        return max(own, feedback.code_for_sums(self._wanted_sums()))

    def _needed_sums(self) -> int:
        return merging.sums_needed(self._total_cost, self._gain())

    def _gain(self) -> int:
        """Return the base's correction of the cost, in 256ths.

        The base learnt it from ordinary rounds, so a discount does not apply to a rise in the cost.
        """
        if not self._is_root or not self._parent_scale:
            return _UNIT_GAIN
        gain = feedback.gain_of(min(self._parent_scale, feedback.TOP_SCALE))
        cost = merging.total_cost(self._parts)
        if gain < _UNIT_GAIN and cost > self._usual_cost:
            return _UNIT_GAIN - (_UNIT_GAIN - gain) * self._usual_cost // cost
        return gain

    def _wanted_sums(self) -> int:
        """Return how many sums to send even if my own change needs fewer."""
        if self._is_cautious():
            return min(self.sustainable_bits * 7 // 8, WHOLE_BITS * self._refresh.load)
        if self._is_root:
            return 0
        return feedback.sums_of(self._parent_scale) if self._parent_scale else _DEFAULT_SUMS

    def _assess(self, part: Part) -> None:
        """Raise a part's cost by what the base has missed, and judge whether it is doubtful."""
        group = part.group
        unknown, missed, learning = self._deliveries.absences(self._round, group.ids)
        each_miss = group.cost // (2 * len(group.ids)) + COST_UNIT // 4
        part.cost, part.unknown = group.cost + missed * each_miss + learning, unknown
        part.is_doubtful = False
        if group.length and unknown:
            summed = [s for s in unknown if not any(s in values for values in group.values)]
            cost = part.cost + len(summed) * 2 * WHOLE_BITS * COST_UNIT
            if summed and group.length < merging.sums_needed(cost, _UNIT_GAIN):
                part.is_doubtful = True
                part.cost += len(summed) * each_miss
            else:
                part.cost = cost

    def _observe_demand(self) -> None:
        """Once a round, update what is asked of the children from what this round needs."""
        if self._observed_round == self._round:
            return
        self._observed_round = self._round
        self._usual_cost += (self._total_cost - self._usual_cost) // 8
        self._total_cost = sum([part.group.cost for part in self._parts])
        # The news takes a round a hop, so allow for absent sensors and let the number fall slowly.
        load = max(self._refresh.load, len(self._held), 1)
        full = merging.sums_needed(self._total_cost * load // max(1, len(self._held)), self._gain())
        self._usual_sums = max(full * 15 // 16, (7 * self._usual_sums + full) // 8)
        if self._is_root:
            bits = self._needed_sums() + _GROUP_BITS
            self._coarsening.decide(bits, self.sustainable_bits, self._max_bits)

    def _with_headroom(self, max_bits: int) -> int:
        """Return the bits to fill by choice. Later hops must carry them, and add their own."""
        return max_bits if self._is_root else max_bits * 7 // 8

    def _pack(self, parts: list[Part], gain: int, is_roomy: bool) -> tuple[list[int], BitWriter]:
        """Encode all of `parts`. Unless `is_roomy`, send no sums for the sake of later merges."""
        # A root can be asked again, so it risks a little shortage to save a second group.
        bins = merging.partition(parts, gain * 7 // 8 if self._is_root else gain)
        groups: list[Group] = []
        wanted = self._wanted_sums() if is_roomy else 0
        for members in bins:
            length = merging.sums_needed(merging.total_cost(members), gain)
            if is_roomy and members[0].is_doubtful:
                length *= 2  # The more sums, the longer the gap that the base can bridge.
            elif is_roomy and not self._is_root:
                length = _with_reserve(length)
            share = wanted * sum([len(part.group.ids) for part in members]) // len(self._held)
            is_main = not groups and (len(bins) == 1 or 2 * wanted < self.sustainable_bits)
            groups.append(self._merge(members, max(length, wanted if is_main else share), is_roomy))
        return write_groups(groups, self._grids, self._is_root)

    def _merge(self, parts: list[Part], length: int, is_roomy: bool) -> Group:
        """Merge parts into `length` sums, or into whole values if those are shorter."""
        if merging.available_sums(parts) < merging.UNLIMITED:
            return merging.merge_into_sums(parts, length, self._seed)
        whole = merging.merge_whole(parts)
        count = sum([len(values) for values in whole.values])
        is_light = count < _FEWEST_TO_SUM and not self._is_root
        if is_light or count * WHOLE_BITS < length * 3 // 4:
            return whole
        if is_roomy and self._is_cautious() and self._bits(whole) <= 2 * self.sustainable_bits:
            return whole
        summed = merging.merge_into_sums(parts, length, self._seed)
        return summed if self._bits(summed) < self._bits(whole) else whole

    def _bits(self, group: Group) -> int:
        return write_groups([group], self._grids, self._is_root)[1].length

    def _pack_what_fits(
        self, parts: list[Part], gain: int, max_bits: int
    ) -> tuple[list[Part], list[int], BitWriter]:
        """Give up spare sums, and then parts: those with the fewest known sensors first."""
        ids, writer = self._pack(parts, gain, False)
        while writer.length > max_bits and gain > self._gain():
            gain = gain * 7 // 8
            ids, writer = self._pack(parts, gain, False)
        if writer.length <= max_bits:
            return parts, ids, writer
        order = [
            (part.is_doubtful, len(part.unknown) - len(part.group.ids), index)
            for index, part in enumerate(parts)
        ]
        sent: list[Part] = []
        ids, writer = [], BitWriter()
        for _, _, index in sorted(order):
            trial = sent + [parts[index]]  # noqa: RUF005 (MicroPython has no [*x])
            trial_ids, trial_writer = self._pack(trial, gain, False)
            if trial_writer.length <= (self._with_headroom(max_bits) if sent else max_bits):
                sent, ids, writer = trial, trial_ids, trial_writer
        return sent, ids, writer


def _with_reserve(length: int) -> int:
    """Add the sums that a root may need after all. A large branch's failure is the dearest."""
    return length * 17 // 16 + 16 + min(length * length // 8000, length // 4)
