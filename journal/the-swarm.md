# The swarm

A story tests the trouble that its author thought of. The second design's sensor had been tuned on a
few large, dense worlds, and nothing said what it would do on a small or sparse one, or with three
troubles at once. So `benchmarks/swarm` draws a whole world from a seed, as TigerBeetle's simulator
does, and runs the real sensors, bases and engine in it.

    .venv/bin/python -m benchmarks.swarm --seeds 1000 --jobs 4
    .venv/bin/python -m benchmarks.swarm --replay 15

A seed takes about 2.5 CPU-s. Each failure prints the command that replays it, round by round.

## A seed

It has 3 to 47 sensors and one or two bases, in a blob or a strip, with a true survey, a wrong one or
none. Frames are of 32 to 255 bytes, on 1 to 16 frequencies, and rounds of 240 to 3,600 s. Links are
good, grey or one-way, and fade. The temperature swings by up to 40 °C a day. Readings are still, or
wild enough to fill frames.

For 30 rounds links change, sensors restart with kept, stale or blank flash, die, are replaced or
arrive late, and bases fail. Then the troubles stop. The checks share no code with what they judge:

- Every recovered interval holds the true reading, and nothing raises an exception.
- Promise 1: at least 95% of the seed's published sums are within their bound.
- Promise 2: each sum equals that of its contributors' readings as delivered, once each.
- Promise 5, over every hour, to the microsecond. And, so that it cannot hold by luck, no sensor's
  busiest hour holds over three times any sensor's quietest.
- No ring of routes lasts 8 rounds.
- It converges: within 144 rounds come 12 in which every sensor with a good path is heard, and 90% of
  their readings. Whether that began within 18 rounds, the target, is counted but fails no seed.

## The count

At commit 0900864, **398 of seeds 0 to 399 passed**, and 376 healed within 18 rounds. The other two
did not converge. None broke a promise, and the busiest sensor sent 2.67 times the median.
`make test` runs seeds 0 to 39. **The aim of 10,000 seeds has not been met.**

The network with named helpers began at 81 of the first 100. The one before it passed 1,632 of 1,698,
and this entry at commit 66d9e9d lists what the swarm found there.

## What it found, with the tests in `tests/node`

| fault | cure |
| --- | --- |
| A restart sent a solicitation outside the budget: 101 frames in an hour from a sensor that restarted every minute. And after a change of state an hour could hold 8 frames, with a floor of 10. | Every frame takes a token from a bucket that a restart empties. A timer solicits if the floor is about to fail: 0.3% of the frames in `storm`. |
| In short rounds a base's acknowledgements could take it past its duty cycle. | They are counted against the next round. |
| A patient search heard one neighbour's beacon about once in a few days. This was most of the 19 failures. | A light sensor with under 8 neighbours sends extra beacons in a common window, and a sensor with a rough clock looks there. On small sparse sites the median sensor spends 12.6 mC a round, not 11.9. |
| A sensor whose only neighbour was down in its first hour of search had one chance to be answered, or none. | A sensor with few neighbours listens for solicitations for three rounds after its own search. |
| Sensors that restarted together solicited at the same moments for ever. | Each has its own period. |
| A sensor that found the time late in a round sent its beacon at once, and gave its neighbours a wrong time. | A late beacon is not sent. |
| A wrong time was confirmed by the very beacon that gave it, by a later one that disagreed, or by a base's answer, which is timed by the request. | Only a frame of a later round, and on time, confirms it. |
| Over a one-way link a sensor took its route again from each frame of a parent that could not hear it, and drew its subtree in. | It leaves that parent. |
| A base that had been silent was forgotten, and nobody went back to it. | A base stays in the table. |
| A relay that had restarted refused its children for an hour, for want of budget. | It takes those that have no parent. |
| A parent that claimed the last slot crashed its child. | The slot is kept in range. |

## What is still wrong

- **A sensor with no clock and one neighbour** can stay lost for over a day, if it misses that
  neighbour in its first hour (seed 170). It may listen only 0.8% of the time.
- **Frames of 32 bytes.** Seed 278 has a route for every sensor, and hears only 72%. The cause has
  not been traced.
- **Still readings repeat one error.** The dither is fixed, so a sum that misses its bound can miss
  for hours. That was seen in one seed of the earlier network, and the payload has not changed.

## Wrong guesses

Both are from the earlier network.

- The story of a lost base passed without the feasibility condition. On perfect links the bad news
  outruns every stale offer. With a quarter of frames lost, all 16 sensors give up the route within
  10 rounds with the condition, and without it some still claim one after 22.
- Promise 2 was first checked by asking that every sum lie within its bound. That bound is at 95%,
  and three seeds overstepped it by under 6% with nothing counted twice. The check is now exact.
