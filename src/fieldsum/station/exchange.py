"""What a base and the manager tell each other, and the base's part in delivering orders."""

from collections import deque
from collections.abc import Callable

from fieldsum.node.children import Children
from fieldsum.node.mac import Mac
from fieldsum.node.orders import LATE_ROUNDS, Forwarder
from fieldsum.planner.manager import Directions, News
from fieldsum.protocol import orders
from fieldsum.protocol.orders import Switch

_RESEND_ROUNDS = 24
"""An order is sent again if its sensor has not confirmed it in this time."""
_FRAMES_A_ROUND = 12
"""About half of what the duty cycle allows."""
_KEPT_NEWS = 12


class Mailbox:
    """It lies between a base's radio side and its backhaul, so that neither waits for the other."""

    def __init__(self) -> None:
        self.news: deque[News] = deque(maxlen=_KEPT_NEWS)
        self.directions = Directions()


class Dispatcher:
    def __init__(
        self, mac: Mac, children: Children, mailbox: Mailbox, key_of: Callable[[int], bytes]
    ) -> None:
        self.forwarder, self._children = Forwarder(mac, children), children
        self._mac, self._mailbox, self._key_of = mac, mailbox, key_of
        self._taken: dict[int, tuple[bytes, int]] = {}
        """By sensor: the last order that a root took for it, and when."""

    def switch(self) -> Switch | None:
        """Return the switch to announce."""
        switch = self._mailbox.directions.switch
        return Switch(*switch) if switch and self._mac.round <= switch[2] + LATE_ROUNDS else None

    def roots_due(self) -> list[int]:
        """Return the roots to send orders to in this round: those for which the most wait."""
        waiting = self.forwarder.waiting.keys()
        counts = [
            (len(waiting & each.membership.members), each.node)
            for each in self._children.all
            if waiting
        ]
        return [root for count, root in sorted(counts)[-_FRAMES_A_ROUND:] if count]

    def begin_round(self) -> None:
        round_, directions, children = self._mac.round, self._mailbox.directions, self._children
        unconfirmed = directions.orders
        self._taken |= {
            each: (unconfirmed.get(each, b""), round_) for each in self.forwarder.settle()
        }
        self.forwarder.waiting = {}
        members = (each for child in children.all for each in child.membership.members)
        for sensor in unconfirmed.keys() & members if unconfirmed else ():
            order, taken_round = self._taken.get(sensor, (b"", 0))
            if order != unconfirmed[sensor] or round_ >= taken_round + _RESEND_ROUNDS:
                self.forwarder.add(sensor, orders.sign(self._key_of(sensor), unconfirmed[sensor]))
        roots = directions.roots.get(self._mac.node)
        if roots and directions.switch and directions.switch[2] == round_:
            children.clear()
            children.restore([(r, self._mac.schedule.preferred_slot(r, 0), []) for r in roots])
