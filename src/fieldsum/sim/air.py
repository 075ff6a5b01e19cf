"""The radio model: who catches a frame, and for whom it survives.

A frame is looked at twice. As it starts, each node in range that is listening on its frequency, and
is free, locks on to it and will pay to its end. As it ends, each of those hears it unless that node
began to send, could hear another frame that overlapped it on its frequency, was in a fade with the
sender, or was unlucky. A base needs no window and no lock: it has a receiver on every frequency.
"""

from collections.abc import Callable
from itertools import chain
from statistics import NormalDist
from typing import Final

from fieldsum.protocol.hardware import COMPUTE_US
from fieldsum.sim.chance import INCREMENT, MASK, MULTIPLIER, Fades
from fieldsum.sim.links import Links
from fieldsum.sim.radio import Radio, Transmission
from fieldsum.sim.workload import World
from fieldsum.site import Site

JITTER_US: Final = 50
"""A receiver's timestamp for the start of a frame is off by up to this much."""
_NOISE_BITS: Final = 10
_SNR_NOISE_DB: Final = [
    NormalDist(0, 2).inv_cdf((each + 0.5) / 2**_NOISE_BITS) for each in range(2**_NOISE_BITS)
]

Drop = Callable[[Transmission, int], bool]
"""Told of each frame that a node is about to hear. True makes it lost there."""


class Medium:
    def __init__(self, site: Site, world: World, links: Links) -> None:
        self.links = links
        self._fades = Fades(world.seed, world.fade_share, world.fade_s)
        self._shortest_frame_s = site.radio.frame_s + site.radio.byte_s
        self._on_air: list[list[Transmission]] = [[] for _ in range(site.radio.frequencies)]
        self.drop: Drop | None = None

    def begin(self, sent: Transmission) -> None:
        """Find the receivers that catch a frame as it starts."""
        now_s, band = sent.start_s, 1 << sent.frequency
        if sent.radio.next_change_s <= now_s:
            self.links.update(sent.radio, now_s)
        self._find_rivals(sent)
        for radio in sent.radio.hearers:
            if radio.opens_s > now_s or not radio.bands & band:
                continue
            if radio.is_base or radio.try_to_catch(sent):
                sent.catchers.append(radio)

    def _find_rivals(self, sent: Transmission) -> None:
        sender, on_air = sent.radio, [sent]
        for other in self._on_air[sent.frequency]:
            if other.end_s > sent.start_s:
                on_air.append(other)
                rival = other.radio
                apart_m = max(abs(sender.x_m - rival.x_m), abs(sender.y_m - rival.y_m))
                if apart_m <= sender.reach_m + rival.reach_m:
                    sent.rivals.append(rival)
                    other.rivals.append(sender)
        self._on_air[sent.frequency] = on_air

    def survives(self, sent: Transmission, radio: Radio) -> bool:
        """Whether a frame that `radio` has received to its end is whole."""
        receiver = radio.number
        radio.luck = (radio.luck * MULTIPLIER + INCREMENT) & MASK
        chance = self.links.chance(sent.radio, receiver, sent.frequency) * radio.prr_factor
        if sent.frame is None or radio.luck >> 34 >= chance * (1 << 30):
            return False
        for rival in sent.rivals:
            if receiver in rival.levels:
                return False
        if self._fades.spoil(sent.sender, receiver, sent.start_s, sent.end_s):
            return False
        return not (self.drop and self.drop(sent, receiver))

    def timestamp_us(self, sent: Transmission, radio: Radio) -> int:
        """When `radio` believes, by its own clock, that a frame which survived had started."""
        jitter_us = (radio.luck >> 14 & 0xFFFFF) % (2 * JITTER_US + 1) - JITTER_US
        return radio.crystal.local_us(sent.start_s) + jitter_us

    def snr_db(self, sent: Transmission, radio: Radio) -> int:
        """Return the SNR that `radio` reports for a frame that survived, in whole dB."""
        radio.luck = (radio.luck * MULTIPLIER + INCREMENT) & MASK
        noise_db = _SNR_NOISE_DB[radio.luck >> 64 - _NOISE_BITS]
        return round(self.links.mean_snr_db(sent.radio, radio, sent.frequency) + noise_db)

    def next_send_s(self, radio: Radio, now_s: float, quiet_until_s: float) -> float:
        """The soonest that this node could send, if no frame starts before `quiet_until_s`."""
        # The margin is for a crystal that runs fast, and for rounding to microseconds.
        lead_s = max(0.0, 0.9e-6 * min(radio.reply_us, COMPUTE_US) - 1e-5)
        return min(radio.send_s, self._next_call_s(radio, now_s, quiet_until_s) + lead_s)

    def _next_call_s(self, radio: Radio, now_s: float, quiet_until_s: float) -> float:
        if radio.catch:
            # A send may cut the reception short, but then the send itself is sooner.
            return min(radio.wake_s, radio.catch.end_s)
        if not radio.is_base:
            radio.seek(radio.crystal.local_us(quiet_until_s))
        # The margin is for rounding: the frame's own end is not summed in the same order.
        heard_s = max(radio.opens_s, quiet_until_s) + self._shortest_frame_s - 1e-6
        if radio.is_base:
            for sent in chain.from_iterable(self._on_air):
                if now_s < sent.end_s < heard_s and radio in sent.catchers:
                    heard_s = sent.end_s
        return min(radio.wake_s, heard_s)
