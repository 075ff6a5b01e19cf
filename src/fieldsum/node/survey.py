"""Measure a sensor's links for the manager, whenever those that it knows of are wrong.

A report is dear, and a fresh survey needs none. So a sensor only checks that it still hears the
neighbours that it last reported, or was installed with. If one is gone, or there are none, it
listens to all its neighbours for some hours and reports the best.
"""

from typing import Final

from fieldsum.node.mac import Mac
from fieldsum.node.neighbours import GOOD_PRR, ONE, Neighbour, Neighbours
from fieldsum.protocol.health import GRADES, MOST_LINKS
from fieldsum.protocol.schedule import HOUR_US, mix

_CHECK_HOURS: Final = 168
_FIRST_CHECK_ROUNDS: Final = 18
_MEASURING_ROUNDS: Final = 12
_REPORTS_A_ROUND: Final = 4
"""A branch's sensors spread their reports, so that its root has about so many."""
_POOREST_PRR: Final = GOOD_PRR * 7 // 8


class Survey:
    def __init__(self, mac: Mac, neighbours: Neighbours) -> None:
        self._mac = mac
        self._neighbours = neighbours
        self.is_wanted = False
        """A base has asked for reports. One that has no other base to stand in for does not."""
        self._known: list[int] = []
        self._check_in = 1
        self._report_in = 0
        """Both count down the rounds in which it has a route."""

    def assume(self, links: list[tuple[int, int]]) -> None:
        """Start from links that the manager knows, each with its PRR in per cent."""
        self._known = [node for node, percent in links[:MOST_LINKS] if percent >= GRADES[1]]
        self._check_in = _FIRST_CHECK_ROUNDS

    def is_measuring(self) -> bool:
        return 0 < self._report_in <= _MEASURING_ROUNDS

    def links_due(self, peak: int) -> list[tuple[int, int]]:
        """Count a round. Return the links to report in it, if any, each with its grade."""
        mac, table, bits = self._mac, self._neighbours.all, self._neighbours.bits
        self._check_in, self._report_in = self._check_in - 1, self._report_in - 1
        if self._check_in <= 0 and self.is_wanted:
            self._check_in = _CHECK_HOURS * HOUR_US // mac.schedule.round_us
            prrs = [table[node].inbound() if node in table else 0 for node in self._known]
            if min(prrs or [0]) < GOOD_PRR // 2:
                spread = mix(mac.node, 0, 2) % (1 + peak // _REPORTS_A_ROUND)
                self._report_in = _MEASURING_ROUNDS + spread
        if self._report_in != 0:
            return []
        ranked = [(not each.is_base(), -each.quality(bits), each.node) for each in table.values()]
        best = [node for _, prr, node in sorted(ranked) if -prr >= _POOREST_PRR]
        self._known = sorted(best[:MOST_LINKS])
        return [(node, _grade(table[node], table[node].quality(bits))) for node in self._known]


def _grade(neighbour: Neighbour, prr: int) -> int:
    grade = len([percent for percent in GRADES[1:-1] if 100 * prr >= (percent - 4) * ONE])
    return grade + (1 if neighbour.has_margin() and grade == len(GRADES) - 2 else 0)
