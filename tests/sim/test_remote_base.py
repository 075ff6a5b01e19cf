"""The field host as a base's modem, over a real socket."""

import socket
from contextlib import closing
from threading import Thread

import pytest

from fieldsum.protocol.modem import Call, Kind, Modem, ModemError, Reply, modem_key
from fieldsum.sim.live import remote_base
from fieldsum.sim.live.remote_base import RemoteBase
from tests.sim.bench import Scripted, us

POLL_S = 3.0
KEY = modem_key(b"secret", 9)


class Computer:
    def __init__(self):
        self.stations: list[Scripted] = []
        self.restart()
        self.calls: list[bytes] = []
        self.replies_to_lose = 0
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.thread = Thread(target=self._serve)
        self.thread.start()

    def restart(self):
        def make_station():
            self.stations.append(Scripted([(50.0, 2, b"ask")]))
            return self.stations[-1]

        self.modem = Modem(make_station, KEY)

    def _serve(self):
        while (received := self.socket.recvfrom(2048))[0]:
            self.calls.append(received[0])
            reply = self.modem.answer(received[0])
            if self.replies_to_lose:
                self.replies_to_lose -= 1
            else:
                self.socket.sendto(reply, received[1])

    def close(self):
        self.socket.sendto(b"", self.socket.getsockname())
        self.thread.join()
        self.socket.close()


@pytest.fixture
def link(monkeypatch):
    monkeypatch.setattr(remote_base, "PATIENCE_S", 60.0)
    with closing(Computer()) as computer:
        base = RemoteBase(9, *computer.socket.getsockname(), KEY, POLL_S)
        with closing(base):
            assert base.start(us(0.0), True).wake_us == us(49.9)
            yield computer, base


def test_a_lost_reply_does_not_make_the_base_hear_a_frame_twice(link):
    computer, base = link
    computer.replies_to_lose = 1
    assert base.hear(us(1.1), us(1.0), b"sums", -6) is None
    assert computer.stations[0].heard == [(1.0, b"sums")]
    assert computer.stations[0].snrs_db == [-6]
    send = base.wake(us(49.9)).send
    assert (send.frequency, send.frame, send.at_us) == (2, b"ask", us(50.0))


def test_a_restarted_base_is_started_at_the_fields_time(link):
    computer, base = link
    computer.restart()
    base.wake(us(20.0))
    assert computer.stations[-1].starts == [(20.0, True)]


def test_a_silent_base_is_an_outage_until_it_answers(link, monkeypatch):
    computer, base = link
    computer.replies_to_lose = 1
    with monkeypatch.context() as impatient:
        impatient.setattr(remote_base, "PATIENCE_S", remote_base.REPEAT_S)
        step = base.wake(us(10.0))
        assert (step.send, step.wake_us) == (None, us(10.0 + POLL_S))
    assert base.hear(us(11.1), us(11.0), b"unheard", -6) is None
    while base.wake(us(20.0)).wake_us != us(49.9):
        pass
    base.hear(us(21.1), us(21.0), b"sums", -6)
    assert [frame for station in computer.stations for frame in station.frames] == [b"sums"]


@pytest.mark.parametrize("restarts", [False, True])
def test_recorded_calls_are_not_made_again_and_do_not_disturb_the_link(link, restarts):
    computer, base = link
    base.hear(us(1.1), us(1.0), b"one", -6)
    base.hear(us(2.1), us(2.0), b"two", -6)
    if restarts:
        computer.restart()
    for call in computer.calls:
        computer.modem.answer(call)
    assert [station.frames for station in computer.stations] == [[b"one", b"two"]]
    base.wake(us(49.9))
    assert len(computer.stations) == 1 + restarts


@pytest.mark.parametrize(
    "data",
    [
        b"",
        b"short",
        Call(1, 7, 0).encode(KEY),
        Call(1, Kind.START, 10**9).encode(modem_key(b"a guess", 9)),
        Call(1, Kind.START, 10**9).encode(modem_key(b"secret", 8)),
        Reply(1, 0, frame=bytes(20)).encode(KEY),
    ],
)
def test_neither_rubbish_nor_a_stranger_can_call_a_base(data):
    with pytest.raises(ModemError):
        Modem(Scripted, KEY).answer(data)
