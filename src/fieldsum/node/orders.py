"""Keep this sensor's orders, pass on those of the sensors below it, and switch when told to.

Orders go outwards a hop at a time, in the place of an update. A child acknowledges them with a bit
in its message, and until then its parent keeps them. The manager repeats any that are lost.
"""

from typing import Final

from fieldsum.node.children import Child, Children
from fieldsum.node.mac import Mac
from fieldsum.protocol import frames, orders
from fieldsum.protocol.keys import TAG_BYTES
from fieldsum.protocol.orders import Switch
from fieldsum.protocol.settings import Place

_MOST_WAITING: Final = 24
_KEPT_VERSIONS: Final = 2
"""The last plan serves until nearly all sensors have the next."""
LATE_ROUNDS: Final = 3
"""A sensor that hears of a switch so long after its round still makes it."""


class Forwarder:
    """The orders that wait at one node, be it a sensor or a base."""

    def __init__(self, mac: Mac, children: Children) -> None:
        self.waiting: dict[int, bytes] = {}
        self._children = children
        self._max_bytes = mac.settings.max_frame_bytes - TAG_BYTES
        self._sent: list[tuple[Child, list[int]]] = []

    def add(self, sensor: int, signed: bytes) -> None:
        if orders.fits(signed, self._max_bytes):
            self.waiting[sensor] = signed

    def settle(self) -> list[int]:
        """Forget the orders that children have taken, and those for others. Return the first."""
        taken = [
            sensor
            for child, sensors in self._sent
            if child.took_orders
            for sensor in sensors
            if sensor in child.membership.members
        ]
        self._sent = []
        if self.waiting:
            kept = set(self._children.members()) - set(taken)
            self.waiting = {each: self.waiting[each] for each in self.waiting if each in kept}
        return taken

    def frame_for(self, children: list[Child]) -> bytes | None:
        """Return the body of a frame of orders for the members of these children, if any wait."""
        below = {sensor for child in children for sensor in child.membership.members}
        theirs = sorted([each for each in self.waiting.items() if each[0] in below])
        body, sensors = orders.pack(frames.ORDERS, theirs, self._max_bytes)
        for child in children:
            child.took_orders = False
            self._sent.append((child, sensors))
        return body if sensors else None


class Orders(Forwarder):
    def __init__(self, mac: Mac, children: Children, key: bytes, installed: bytes) -> None:
        super().__init__(mac, children)
        self.held: dict[int, bytes] = {}
        """By the version of their plan."""
        self.parents: list[int] = []
        """Those that it would have after a switch."""
        self.switch: Switch | None = None
        """One that it has heard of, and has a place in."""
        self.took_round = -1
        self._mac = mac
        self._key = key
        self._switched_round = -1
        if installed:
            self._keep(installed)

    def version(self) -> int:
        return max(self.held) if self.held else 0

    def hear(self, body: bytes) -> bool:
        """Take a frame from the parent, if there is room. Return whether it had an order for me."""
        if len(self.waiting) >= _MOST_WAITING:
            return False
        is_mine, self.took_round = False, self._mac.round
        for sensor, signed in orders.unpack(body):
            order = orders.verify(self._key, signed) if sensor == self._mac.node else None
            if order is not None:
                is_mine = True
                self._keep(order)
            elif sensor != self._mac.node and sensor in self._children.members():
                self.add(sensor, signed)
        return is_mine

    def note_switch(self, switch: Switch | None) -> bool:
        """Take what a neighbour has announced. Return whether that is news to this sensor."""
        if switch is None or self.switch is not None or switch.round <= self._switched_round:
            return False
        if self._mac.round <= switch.round + LATE_ROUNDS and self._place_in(switch) is not None:
            self.switch = switch
        return self.switch is not None

    def is_announcing(self) -> bool:
        """Return whether it knows of a switch that it has yet to make."""
        return self.switch is not None and self._switched_round < self.switch.round

    def has_just_switched(self) -> bool:
        return self.switch is not None and self.switch.is_fresh(self._mac.round)

    def due_place(self) -> Place | None:
        """Return the place to take now, once."""
        switch, mac = self.switch, self._mac
        if switch is not None and mac.round > switch.round + LATE_ROUNDS:
            self.switch = None
        elif switch is not None and self._switched_round < switch.round <= mac.round:
            self._switched_round = switch.round
            return self._place_in(switch)
        return None

    def _keep(self, order: bytes) -> None:
        self.held[orders.order_version(order)] = order
        self.held = {each: self.held[each] for each in sorted(self.held)[-_KEPT_VERSIONS:]}
        self.parents = [
            each.parent for each in orders.decode_order(self.held[self.version()]).values()
        ]

    def _place_in(self, switch: Switch) -> Place | None:
        order, slot_of = self.held.get(switch.version), self._mac.schedule.preferred_slot
        place = orders.decode_order(order).get(switch.table) if order else None
        if place is not None:
            place.slot = slot_of(self._mac.node, place.parent_slot)
            place.children = [(c, slot_of(c, place.slot), []) for c, _, _ in place.children]
        return place
