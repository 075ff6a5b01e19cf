"""A board's driver that plays back `calls.jsonl`, and fails at the first call that differs.

It runs on MicroPython. Each line holds a method's name, its arguments and its result.
"""

import json
import sys
import time


class Hardware:
    def __init__(self):
        self._lines = open("calls.jsonl")  # noqa: PTH123, SIM115
        self._count = 0
        self._woke_us = None
        self._longest_us = 0

    def _play(self, *call):
        self._count += 1
        name, arguments, result = json.loads(self._lines.readline())
        if call != (name, arguments):
            raise AssertionError(f"call {self._count} was {call}, not {(name, arguments)}")
        return result

    def now_us(self):
        return self._play("now_us", [])

    def clock_is_set(self):
        return self._play("clock_is_set", [])

    def send(self, send):
        self._play("send", [send.frequency, send.frame.hex(), send.at_us])

    def wait(self, listen, wake_us):
        if self._woke_us is not None:
            self._longest_us = max(
                self._longest_us, time.ticks_diff(time.ticks_us(), self._woke_us)
            )
        windows = [[w.frequency, w.start_us, w.length_us, w.count, w.period_us] for w in listen]
        heard = self._play("wait", [windows, wake_us])
        if heard == "power lost":
            print("played", self._count, self._longest_us)
            sys.exit(0)
        self._woke_us = time.ticks_us()
        return heard and (heard[0], bytes.fromhex(heard[1]), heard[2])

    def restart(self):
        sys.exit(1)

    def sample(self, channel):
        return self._play("sample", [channel])

    def temperature(self):
        return self._play("temperature", [])

    def load(self):
        state = self._play("load", [])
        return None if state is None else bytes.fromhex(state)

    def save(self, state):
        self._play("save", [state.hex()])
