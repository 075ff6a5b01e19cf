"""What a node is given before it is switched on."""

from fieldsum.protocol.payload.grid import Grid


class Charges:
    """What the hardware spends, so that a sensor can meter its battery."""

    def __init__(
        self,
        send_ua: int,
        listen_ua: int,
        sleep_na: int,
        sample_uc: list[int],
        battery_mah: int,
        wake_uc: int = 0,
        frame_uc: int = 0,
    ) -> None:
        self.send_ua = send_ua
        self.listen_ua = listen_ua
        self.sleep_na = sleep_na
        self.sample_uc = sample_uc
        """By channel."""
        self.battery_mah = battery_mah
        self.wake_uc = wake_uc
        self.frame_uc = frame_uc


class Settings:
    """The site's radio settings. They are the same in every node, and in every spare unit."""

    def __init__(
        self,
        network_key: bytes,
        seed: int,
        round_us: int,
        rounds_per_reading: int,
        frequencies: int,
        max_frame_bytes: int,
        frame_us: int,
        byte_us: int,
        clock_ppm: int,
        grids: tuple[Grid, ...],
        charges: Charges,
    ) -> None:
        self.network_key = network_key
        self.seed = seed
        self.round_us = round_us
        """Of the radio, which may keep several for each of the site's."""
        self.rounds_per_reading = rounds_per_reading
        self.frequencies = frequencies
        self.max_frame_bytes = max_frame_bytes
        self.frame_us = frame_us
        self.byte_us = byte_us
        self.clock_ppm = clock_ppm
        self.grids = grids
        self.charges = charges

    def air_us(self, size: int) -> int:
        """Return how long a frame of `size` bytes is on the air."""
        return self.frame_us + size * self.byte_us


class Place:
    """A sensor's place in the tree, as planned from a survey or as saved in its flash.

    It is only a hint. A sensor with a wrong one, or none, finds its place by radio.
    """

    def __init__(
        self,
        parent: int,
        parent_slot: int,
        slot: int,
        hops: int,
        base: int,
        children: list[tuple[int, int, list[int]]],
        neighbours: list[tuple[int, int]],
        helpers: list[int],
        wards: list[tuple[int, int, int, int]],
    ) -> None:
        self.parent = parent
        self.parent_slot = parent_slot
        self.slot = slot
        self.hops = hops
        self.base = base
        self.children = children
        """Each child's id and slot, and the sensors at or below it."""
        self.neighbours = neighbours
        """Each neighbour's id and packet reception ratio in per cent. The parent is the first."""
        self.helpers = helpers
        self.wards = wards
        """Of each sensor that it helps: the id, the slot, its own seat, and the number of seats."""
        self.frequencies: dict[int, int] = {}
        """By id, for those of these sensors that have left their first frequency."""


class Provisioning:
    """All that one sensor is installed with. A spare unit has no `place`."""

    def __init__(
        self,
        sensor: int,
        key: bytes,
        channels: list[int],
        settings: Settings,
        place: Place | None,
        exact: int = 0,
        order: bytes = b"",
    ) -> None:
        self.sensor = sensor
        self.key = key
        self.channels = channels
        """The numbers of the channels for which it has a probe."""
        self.settings = settings
        self.place = place
        self.exact = exact
        """A bit for each channel that it carries to the step."""
        self.order = order
        """Its place if a base is lost, as planned from the survey: see `orders.py`."""
