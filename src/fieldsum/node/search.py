"""Find the time, with no clock.

A sensor listens on the rendezvous frequency: all the time for two hours, and else so little that a
week costs under 1% of its battery. It also **solicits** the time, as often as other sensors send
their scheduled frames. A base always hears that, and so does a sensor that has just ended a search,
since its neighbours may still be searching.
"""

from typing import Final

from fieldsum.node import salts
from fieldsum.node.budget import OPTIONAL, SCHEDULED
from fieldsum.node.mac import ANY_FRAME, SEARCH, SOLICIT, Mac
from fieldsum.node.neighbours import Neighbours
from fieldsum.protocol import frames
from fieldsum.protocol.schedule import EXTRA_BEACONS_US, HOUR_US, LEAD_US, RENDEZVOUS, choice

_EAGER_HOURS: Final = (0, 5)
"""It listens throughout these. The trouble that restarted it may have outlasted the first."""
_PATIENT_PERMILLE: Final = 8
_SCATTER_US: Final = 1_000_000
_BURSTS: Final = 32
_PHASES: Final = 3
_ANSWERS: Final = 3
"""The moments at which a solicitation may be answered."""


class Search:
    def __init__(self, mac: Mac) -> None:
        self.rounds = 0
        """Spent without a clock."""
        self._mac = mac
        self._nonce = 0
        self._phases_left = 0
        self._has_rough_time = False
        self._has_restarted = False

    def begin(self, has_rough_time: bool) -> None:
        """Start to search: patiently with a clock that has only drifted, or else as it last did."""
        mac, self._has_rough_time = self._mac, has_rough_time
        self._has_restarted = self._has_restarted or not has_rough_time
        mac.clear()
        self.rounds = max(self.rounds, HOUR_US // mac.schedule.round_us if has_rough_time else 0)
        self.listen()
        mac.set_timer(mac.now_us, SOLICIT)

    def listen(self) -> None:
        """Listen for one round: throughout, or in bursts that cover it evenly."""
        mac, round_us = self._mac, self._mac.schedule.round_us
        self.rounds += 1
        mac.round = -1
        if self._has_rough_time:
            round_ = (mac.clock.network_us(mac.now_us) + round_us // 2) // round_us
            scan_briefly(mac, round_, round_us * _PATIENT_PERMILLE // 1000)
        elif (self.rounds * round_us - 1) // HOUR_US not in _EAGER_HOURS:
            period_us = round_us // _BURSTS
            half_us = period_us * _PATIENT_PERMILLE // 2000
            first_us = mac.now_us + half_us + choice(mac.node, self.rounds, salts.PHASE, period_us)
            mac.expect(ANY_FRAME, 0, 0, RENDEZVOUS, first_us, half_us, _BURSTS, period_us)
        else:
            mac.scan(RENDEZVOUS, mac.now_us, mac.now_us + round_us)
        mac.set_timer(mac.now_us + round_us, SEARCH)

    def solicit_if_due(self, is_searching: bool) -> None:
        """Keep to the budget's floor. With a clock, only a change of schedule needs this."""
        mac = self._mac
        # Sensors that restarted together must not go on asking at the same moments.
        lead_us = LEAD_US + (choice(mac.node, 0, salts.PHASE, _SCATTER_US) if is_searching else 0)
        if mac.budget.due_us(is_searching) <= mac.now_us + lead_us:
            self._solicit(is_searching)
        soonest_us = mac.now_us + mac.schedule.reply_us
        mac.set_timer(max(soonest_us, mac.budget.due_us(is_searching) - lead_us), SOLICIT)

    def _solicit(self, is_searching: bool) -> None:
        """Ask for the time. The answer is signed with the nonce, so a recording is of no use."""
        mac, schedule = self._mac, self._mac.schedule
        at_us = mac.now_us + LEAD_US
        self._nonce = choice(mac.node, mac.now_us >> 10 & 0x3FFFFFFF, salts.NONCE, 1 << 24)
        frame = mac.signer.seal(0, 0, frames.SOLICITATION, frames.encode_solicitation(self._nonce))
        mac.send_sealed(RENDEZVOUS, frame, at_us, SCHEDULED)
        half_us = (_ANSWERS + 1) * schedule.reply_us // 2
        if is_searching:
            mac.expect(ANY_FRAME, 0, 0, RENDEZVOUS, at_us + half_us, half_us)

    def read_time(self, frame: bytes) -> int:
        """Return the network time at which an answer to the last solicitation started, or -1."""
        body = self._mac.signer.unseal(0, self._nonce, frames.TIME, frame)
        return -1 if body is None else 1000 * frames.decode_time(body)

    def listen_for_solicitations(self, neighbours: Neighbours) -> None:
        """Listen through a data phase after a search, since others may still be searching.

        Where neighbours are few, one may have nobody else to hear, and so it listens for longer.
        If only its clock had drifted, it still knows them, and listens only if most are silent.
        """
        mac = self._mac
        if self.rounds and not mac.budget.is_recovering(mac.now_us):
            heard = neighbours.count(True) + neighbours.count(False)
            if self._has_restarted or 2 * heard < len(neighbours.all):
                self._phases_left = _PHASES if self._has_restarted and neighbours.are_few() else 1
            self.rounds, self._has_restarted = 0, False
        if self._phases_left:
            self._phases_left -= 1
            until_us = mac.clock.local_us((mac.round + 1) * mac.schedule.round_us)
            mac.scan(RENDEZVOUS, mac.now_us, until_us)


def scan_briefly(mac: Mac, round_: int, length_us: int) -> None:
    """Scan a little of a round's beacons: in turn where the extra ones are, and anywhere."""
    schedule, doubt_us = mac.schedule, mac.clock.uncertainty_us(mac.now_us)
    span_us = schedule.control_us - schedule.joins_us if round_ % 2 else EXTRA_BEACONS_US
    slack_us = min(span_us + 2 * doubt_us, schedule.round_us) - length_us
    offset_us = choice(mac.node, round_, salts.PHASE, slack_us) if slack_us > 0 else slack_us // 2
    from_us = schedule.step_us(0, round_) + (span_us - length_us - slack_us) // 2 + offset_us
    from_us = mac.clock.local_us(from_us)
    mac.scan(schedule.beacon_frequency(round_), from_us, from_us + length_us)


def answer_solicitation(mac: Mac, started_us: int, frame: bytes) -> None:
    body = mac.signer.unseal(0, 0, frames.SOLICITATION, frame)
    if body is not None:
        nonce, reply_us = frames.decode_solicitation(body), mac.schedule.reply_us
        at_us = started_us + (1 + choice(mac.node, nonce, salts.ANSWER, _ANSWERS)) * reply_us
        at_ms = mac.clock.network_us(at_us) // 1000 + 1
        answer = mac.signer.seal(0, nonce, frames.TIME, frames.encode_time(at_ms))
        mac.send_sealed(RENDEZVOUS, answer, mac.clock.local_us(1000 * at_ms), OPTIONAL)
