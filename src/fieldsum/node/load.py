"""The sums that a sensor carries: its own reading, its children's, and any that were stranded.

See journal/self-describing-sums.md.
"""

from contextlib import suppress
from dataclasses import replace

from fieldsum.node.gathering import Gathering
from fieldsum.protocol.bits import MalformedFrameError
from fieldsum.protocol.frames import SUMS_OVERHEAD
from fieldsum.protocol.hardware import Board
from fieldsum.protocol.plan import Air, Part
from fieldsum.protocol.recipe import (
    Recipe,
    channel_of,
    draw,
    is_exact,
    is_rounded,
    rounded_twin,
    tally_key,
    terms,
    zone_of,
)
from fieldsum.protocol.sums import (
    MAX_AGE,
    Section,
    add_sections,
    decode_sections,
    disjoint,
    encode_sections,
)

WORTH_CARRYING = 4
"""Stranded sums of fewer sensors are let go: they would cost more than they change an answer."""
MAX_STRANDED = 12
"""The most sections that are kept for a later round, the heaviest first."""


def take_reading(board: Board, part: Part, recipe: Recipe, seed: int, round_: int) -> Section:
    """This sensor's own term of each sum."""
    seat, unread = part.place.seat, []
    sums: dict[int, int] = {}
    for channel, zone in enumerate(part.zones):
        if zone is None or recipe.rests(channel, seat, round_, part.samples_every[channel]):
            continue
        reading = board.sample(channel)
        if reading is None:
            unread.append((seat, channel))
            continue
        centred = reading - recipe.mixes[channel].centre
        for key, coefficient in terms(recipe, seed, round_, seat, channel, zone):
            sums[key] = coefficient * centred
        for number, tally in enumerate(recipe.tallies):
            if tally.channel == channel and tally.counts(seat) and reading > tally.threshold:
                sums[tally_key(recipe, part.recipe, number)] = 1
    section = Section(recipe.branch, round_, recipe.version, 1 << seat, sums=sums)
    return replace(section, unread=frozenset(unread)) if unread else section


class Load:
    """What a sensor has to send, by where it came from.

    *Fresh* sections are of this round. *Bridged* ones were overheard from the children of a child
    that was missed. *Stranded* ones are of earlier rounds, and wait for room in a frame.
    """

    __slots__ = ("_air", "_bridged", "_doubtful", "_fresh", "_stranded", "carried", "sent")

    def __init__(self, air: Air) -> None:
        self._air = air
        self._fresh: list[Section] = []
        self._bridged: list[Section] = []
        self._stranded: list[Section] = []
        self._doubtful: list[Section] = []
        """Sent, with no sign either way of whether they arrived."""
        self.sent: list[Section] = []
        self.carried: list[Section] = []
        """The fresh part of what was last sent."""

    def receive(self, sections: list[Section], round_: int) -> None:
        for section in sections:
            (self._fresh if section.round == round_ else self._stranded).append(section)

    def bridge(self, gathering: Gathering) -> bool:
        """Take overheard sums that did not come the usual way. True if no child was missed.

        If a child was not heard here, our own parent may have overheard it, and so have the same
        sums and one reading more. They then travel apart from the rest, for the parent to choose.
        """
        all_heard = True
        for watch in gathering.watches.values():
            all_heard &= watch.heard
            overheard: list[Section] = []
            for grandchild in watch.grandchildren:
                if grandchild.frame and not any(
                    section.holds(grandchild.place) for section in self._fresh
                ):
                    with suppress(MalformedFrameError):
                        sections = decode_sections(grandchild.frame.body, gathering.round)
                        overheard += [s for s in sections if s.round == gathering.round]
            if overheard:
                (self._fresh if watch.heard else self._bridged).extend(add_sections(overheard))
        return all_heard

    def pack(
        self, own: Section, part: Part, may_round: bool, is_root: bool, with_stranded: bool
    ) -> bytes:
        """This round's frame. Fresh sums come first, and stranded ones ride in what is left."""
        round_, room = own.round, self._air.max_frame_bytes - SUMS_OVERHEAD
        offered = (section for section in self._fresh + self._bridged if section.round == round_)
        chosen = disjoint([own, *sorted(offered, key=_weight, reverse=True)])
        apart = set() if is_root else set(map(id, self._bridged))
        self._fresh, self._bridged = [], []
        while True:
            sections = add_sections(section for section in chosen if id(section) not in apart)
            if may_round or is_root:
                sections = [_round_off(section, part) for section in sections]
            sections += [section for section in chosen if id(section) in apart]
            payload = encode_sections(sections, round_)
            if len(payload) > room and not apart:
                payload = self._shed(sections, round_, room, payload)
            if len(payload) <= room or len(chosen) == 1:
                break
            if apart:  # At most one reading is lost by adding them in, and a zone by shedding.
                apart, may_round = set(), True
            else:
                chosen.pop()
        self.carried = self.sent = sections
        if self._stranded:
            self._stranded = _still_useful(self._stranded, round_)
        while with_stranded and self._stranded:
            longer = encode_sections([*self.sent, self._stranded[0]], round_)
            if len(longer) > room:
                break
            payload, self.sent = longer, [*self.sent, self._stranded.pop(0)]
        return payload

    def is_partly_in(self, sections: list[Section]) -> bool:
        return any(a.branch == b.branch and a.roll & b.roll for a in self.carried for b in sections)

    def arrived(self) -> None:
        self._doubtful, self.sent = [], []

    def strand(self) -> None:
        """Keep what was sent for another round, unless it is known to have arrived."""
        self._stranded += self.sent

    def unconfirmed(self, round_: int) -> None:
        self._doubtful = _still_useful(self._doubtful + self.sent, round_)

    def parent_was_gone(self) -> None:
        """Send again all that is in doubt. If some of it did arrive, the roll calls will tell."""
        self._stranded += self._doubtful
        self._doubtful = []

    def _shed(self, sections: list[Section], round_: int, room: int, payload: bytes) -> bytes:
        """Leave out rounded sums, different ones each round, until the rest fit.

        Only a rounded sum may go. Any other might be part of a sum whose remainder is elsewhere.
        """
        spare = sorted(
            (draw(self._air.seed, round_, key), index, key)
            for index, section in enumerate(sections)
            for key in section.sums
            if is_rounded(key)
        )
        sections[:] = [section.with_sums(section.sums.copy()) for section in sections]
        while len(payload) > room and spare:
            for _ in range(min(len(spare), 1 + (len(payload) - room) // 2)):
                _, index, key = spare.pop()
                del sections[index].sums[key]
                sections[index].shed = True
            payload = encode_sections(sections, round_)
        return payload


def _weight(section: Section) -> int:
    return section.weight


def _still_useful(sections: list[Section], round_: int) -> list[Section]:
    recent = (s for s in sections if round_ - s.round <= MAX_AGE and s.weight >= WORTH_CARRYING)
    return add_sections(disjoint(sorted(recent, key=_weight, reverse=True)))[:MAX_STRANDED]


def _round_off(section: Section, part: Part) -> Section:
    """Round the sums of the zones that are whole here."""
    if section.shed or not part.completes:
        return section
    sums = {}
    for key, value in section.sums.items():
        channel = channel_of(key)
        whole = is_exact(key) and (section.branch, channel, zone_of(key)) in part.completes
        if whole and rounded_twin(key) not in section.sums:
            shift = part.recipe.mixes[channel].shift
            sums[rounded_twin(key)] = value + (1 << shift >> 1) >> shift
        else:
            sums[key] = value
    return section.with_sums(sums)
