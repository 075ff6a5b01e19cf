"""The promises, judged against the truth. None of this uses the code that it judges."""

import numpy as np

HOUR_S = 3600.0
CLOCK_SLACK_S = 3.0
"""A frame that recurs every hour by a sensor's clock may come a little more than an hour apart."""
LOOP_ROUNDS = 8
"""Sensors may believe in a ring of routes for this long, since each learns only by radio."""


class BrokenPromiseError(AssertionError):
    """Its message begins with the kind of failure, and a colon."""


class NoConvergenceError(BrokenPromiseError):
    """Every other check has passed."""


def readings_are_true(site, world, deliveries):
    """Each recovered interval holds the true reading, and each failed probe did fail."""
    for delivery in deliveries:
        for readings in delivery.readings:
            channel = site.channels[readings.channel]
            values = world.readings[channel.name][delivery.round].astype(float)
            steps = np.rint((values - channel.min) / channel.step)
            true = steps[list(readings.sensors)]
            is_held = (np.array(readings.low) <= true) & (true <= np.array(readings.high))
            if not (is_held.all() and np.isnan(steps[list(readings.failed)]).all()):
                raise BrokenPromiseError(f"a wrong reading: round {delivery.round}, {readings}")


def nothing_counts_twice(site, deliveries, answers):
    """Promise 2: a sum is exactly that of the middles of its contributors' intervals, once each."""
    channel, middles = site.channels[0], {}
    for delivery in deliveries:
        for readings in (each for each in delivery.readings if each.channel == 0):
            ends = np.array([readings.low, readings.high])
            values = channel.min + channel.step * ends.mean(axis=0)
            for sensor, value in zip(readings.sensors, values, strict=True):
                middles[delivery.round, sensor] = value
    for answer in answers:
        if answer.value is not None:
            once = sum(middles[answer.round, sensor] for sensor in set(answer.contributors.ids()))
            if not abs(answer.value - once) < channel.step / 4:
                raise BrokenPromiseError(f"promise 2: the readings add up to {once}, in {answer}")


def bounds_hold(site, world, answers):
    """Promise 1: at least 95% of sums are within their bound of the truth, over contributors."""
    truth = world.readings[site.channels[0].name].astype(float)
    misses = [
        not abs(each.value - truth[each.round, each.contributors.ids()].sum()) <= each.bound + 1e-3
        for each in answers
        if each.value is not None
    ]
    if sum(misses) > 0.05 * len(misses):
        raise BrokenPromiseError(f"promise 1: {sum(misses)} of {len(misses)} sums are out of bound")


def messages_are_even(site, world, logs):
    """Promise 5. Return the most that a sensor sent in any hour, over the median's.

    The median is of the sensors that had power all through that hour.
    """
    time_s = np.concatenate([log.time_s for log in logs])
    sender = np.concatenate([log.sender for log in logs])
    # The counts change only as a message enters or leaves the hour.
    starts_s = np.concatenate([time_s, time_s + 1e-6, time_s - HOUR_S, time_s - HOUR_S + 1e-6])
    starts_s = starts_s[(starts_s >= 0) & (starts_s + HOUR_S <= len(logs) * site.round_s)]
    sent = np.zeros((len(starts_s), site.sensor_count))
    for sensor in range(site.sensor_count):
        own_s = np.sort(time_s[sender == sensor])
        sent[:, sensor] = own_s.searchsorted(starts_s + HOUR_S) - own_s.searchsorted(starts_s)
    is_down = np.zeros(sent.shape, bool)
    for sensor, from_s, until_s in _outages(site, world):
        is_down[:, sensor] |= (from_s < starts_s + HOUR_S) & (starts_s < until_s)
    judged = ~is_down.all(axis=1)
    if not judged.any():
        return 0.0
    sent, starts_s = sent[judged], starts_s[judged]
    median = np.ma.median(np.ma.array(sent, mask=is_down[judged]), axis=1).filled()
    ratio = sent.max(axis=1) / np.maximum(median, 1e-9)
    if ratio[worst := ratio.argmax()] > 3:
        raise BrokenPromiseError(
            f"promise 5: in the hour from {starts_s[worst]:.0f} s sensor {sent[worst].argmax()} "
            f"sent {sent[worst].max():.0f} messages, and the median {median[worst]:g}"
        )
    return float(ratio[worst])


def messages_are_bounded(site, world, logs):
    """Promise 5 whoever the median is: no hour of a sensor holds over three times any other."""
    time_s = np.concatenate([log.time_s for log in logs])
    sender = np.concatenate([log.sender for log in logs])
    outages, quiet, busy = list(_outages(site, world)), [], []
    for sensor in range(site.sensor_count):
        own_s = np.sort(time_s[sender == sensor])
        downs_s = [(from_s, until_s) for node, from_s, until_s in outages if node == sensor]
        starts_s = np.array([0, *own_s + 1e-6, *(until_s for _, until_s in downs_s)])
        ends_s = starts_s + HOUR_S + CLOCK_SLACK_S
        is_up = ends_s <= len(logs) * site.round_s
        for from_s, until_s in downs_s:
            is_up &= (ends_s <= from_s) | (until_s <= starts_s)
        counts = own_s.searchsorted(ends_s) - own_s.searchsorted(starts_s)
        quiet += [(n, sensor, at_s) for n, at_s in zip(counts[is_up], starts_s[is_up], strict=True)]
        counts = own_s.searchsorted(own_s + HOUR_S, "right") - np.arange(len(own_s))
        busy += [(n, sensor, at_s) for n, at_s in zip(counts, own_s, strict=True)]
    if quiet and busy and max(busy)[0] > 3 * min(quiet)[0]:
        hours = (f"sensor {s} sent {n} from {at_s:.0f} s" for n, s, at_s in (max(busy), min(quiet)))
        raise BrokenPromiseError(f"promise 5 by luck only: in an hour {', and '.join(hours)}")


def _outages(site, world):
    """Yield each sensor that loses power, when, and when it is back."""
    for fault in world.faults:
        for node in fault.nodes:
            if node < site.sensor_count and fault.kind == "restart":
                yield node, fault.at_s, fault.until_s
            elif node < site.sensor_count and fault.kind == "death":
                later = [each for each in world.faults if each.at_s >= fault.at_s]
                back_s = [f.at_s for f in later if f.kind == "replace" and node in f.nodes]
                yield node, fault.at_s, min(back_s, default=np.inf)


def have_paths(site, is_good, is_powered):
    """Return which sensors can reach a base by links that are good both ways."""
    links = is_good & is_good.T & is_powered & is_powered[:, None]
    reached = np.isin(np.arange(site.node_count), site.bases) & is_powered
    for _ in range(site.sensor_count):
        reached = reached | links[reached].any(axis=0)
    return reached[: site.sensor_count]


class Loops:
    """No ring of sensors goes on believing that it has a route."""

    def __init__(self):
        self._since = {}

    def check(self, round_, parents):
        ring = dict(parents)
        while loose := [sensor for sensor, parent in ring.items() if parent not in ring]:
            for sensor in loose:
                del ring[sensor]
        self._since = {sensor: self._since.get(sensor, round_) for sensor in ring}
        if round_ - min(self._since.values(), default=round_) >= LOOP_ROUNDS:
            raise BrokenPromiseError(f"a routing loop: in round {round_} the parents are {ring}")
