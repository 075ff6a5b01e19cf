"""Events in order of time, then kind, then number.

Most of a field's events are alarms set minutes ahead. They wait unsorted, in buckets, and only the
present bucket is a heap, which therefore stays small and in the processor's cache.
"""

from heapq import heapify, heappop, heappush
from typing import Any, Final

BUCKETS_PER_S: Final = 16.0

Event = tuple[Any, ...]
"""Time, kind, number and subject."""


class Agenda:
    """`first` needs an event to return, so the caller always keeps one waiting."""

    def __init__(self) -> None:
        self._present: list[Event] = []
        self._present_bucket = -1
        self._later: dict[int, list[Event]] = {}
        self._later_buckets: list[int] = []

    def add(self, at_s: float, kind: int, number: int, subject: object) -> None:
        event: Event = (at_s, kind, number, subject)
        bucket = int(at_s * BUCKETS_PER_S)
        if bucket <= self._present_bucket:
            heappush(self._present, event)
        elif (events := self._later.get(bucket)) is not None:
            events.append(event)
        else:
            self._later[bucket] = [event]
            heappush(self._later_buckets, bucket)

    def first(self) -> Event:
        if not self._present:
            self._present_bucket = heappop(self._later_buckets)
            self._present = self._later.pop(self._present_bucket)
            heapify(self._present)
        return self._present[0]

    def drop_first(self) -> None:
        heappop(self._present)
