# Bounding the unheard

*The prediction stands. The worst case has since [been replaced](who-is-a-suspect.md), and is at commit 66d9e9d.*

**The problem.** Heard sensors are now known to their tolerance, so all the doubt is in the few that are not
heard. The first design had about seventeen separate widenings for them. It still said `ok` with 45 gauges under
water, and gave means a bound of 1.9 when a fifth of the sensors had died in calm weather.

**Chosen:** one prediction that is calibrated by hiding heard sensors, and one worst case for silence beyond the
usual rate. [The equations](../docs/why-the-bounds-hold.md) are in the docs. The prediction keeps no state: it is
worked out in each round from the stored readings.

## The rivals

`python -m benchmarks.accuracy NAMES --rival NAME`, one seed, with the quick stand-in for the network (1 to 3% lost
as subtrees). Each cell is the useful share, then the worst query's share of `ok` answers within the region's bound.
**Bold** is a group of answers that held too seldom. `parcels` and `real-soil` are the authority's workloads.

| | `parcels` | `real-soil` | `few-drown` | `attrition` | `drowning` |
| --- | --- | --- | --- | --- | --- |
| as chosen | 0.987, 0.97 | 0.988, 0.98 | 0.959, 0.93 | 0.870, 1 | 0.727, 0.98 |
| `textbook-risk`: 1.96 deviations | 0.988, 0.92 | 0.989, **0.75** | 0.959, 0.93 | 0.867, 0.99 | 0.729, 0.94 |
| `no-worst-case` | 0.983, **0.67** | 0.988, 0.98 | 0.959, **0.06** | 0.992, 1 | 0.792, 0.98 |
| `worst-case-for-all` silent for two rounds | 0.975, 0.94 | 0.974, 0.98 | 0.945, 0.95 | 0.345, 1 | 0.720, 0.97 |
| `sound-probes`: no jumps or gaps | 0.987, 0.97 | 0.989, **0.81** | 0.959, 0.93 | 0.867, 1 | 0.727, 1 |
| `no-holes`: hide single sensors only | 0.987, 0.97 | 0.989, 0.97 | 0.959, 0.93 | 0.870, 1 | 0.765, 0.96 |

What `attrition` loses is its two `MAX` queries; its means are 99.7% useful. Holes earn little in these worlds.
They are kept because a single sensor says nothing of the error that a whole lost branch shares. They first had a
cliff, with no prediction beyond the largest hole, which cost `lake-ring` 2.6% of its answers. All the rivals but
`worst-case-for-all` were run before that was mended.

## What broke, and which assumption it was

| world | what happened | the assumption that failed | the change |
| --- | --- | --- | --- |
| `real-soil` | maps held 73% of the time | that an unheard probe gave a reading, and an ordinary one. A fifth give none, and some drop to 0 | the chance of a reading, and a tail of jumps |
| `real-soil`, with the real network | the worst query held 91% | that all probes are alike in failing. One that reads 0 is about to give nothing | outlying probes have their own chance |
| `neglected` | a level's mean had a bound of 7 m | that an outlier scales with its sensor's spread | outliers are added, not multiplied |
| 12 gauges drown in 4 rounds | one query held 55% | that the usual rate could include the burst being judged | the usual rate leaves out the last 12 rounds |
| 45 drown over 70 rounds | counts held 62% | that a steady rate means wear | the test on elevation, and spare error spent on the lost |
| a fifth die within 80 rounds | 40% useful | that it takes half a day to learn a new rate | six hours suffice: 81% useful |
| `storm`, with the real network | 5.8% of means degraded as "under water" | that a lost branch is a few small patches, and is back in 8 rounds | one silence for each connected patch, and a learnt repair time: 1.3% |

`flickering-probes`, `few-drown` and `slow-drowning` in `benchmarks/worlds` keep these in the corpus.

## With the real network

At cfa5b89, seed 1: `parcels`, `real-soil` and 16 of the hard worlds, judged by the referee's checks on answers, sums and
field. No bound held too seldom in any, and `ok` answers that were wrong stayed under 0.05%.

| | heard | useful | means | counts | maps | worst query in bound | width of means |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `parcels` | 0.971 | 0.986 | 0.997 | 0.723 | 1 | 0.98 | 1.5 |
| `real-soil` | 0.974 | 0.987 | 0.991 | 0.947 | 0.924 | 0.95 | 2.0 |
| `attrition` | 0.952 | 0.850 | 0.977 | 1 | 0.950 | 1 | 1.3 |
| `district-cut-off` | 0.982 | 0.840 | 0.868 | 1 | 0.656 | 1 | 1.4 |
| `long-fades` | 0.856 | 0.990 | 0.988 | 1 | 0.986 | 1 | 4.3 |
| `flood-night` | 0.707 | 0.421 | 0.442 | 0.306 | 0.271 | 1 | 1.8 |

The width is that of the bounds over what would just hold. The counts of `parcels` are degraded once its gauges drown, as
they should be. A district that is cut off, or a tenth of the sensors dying at once, looks like a flood and is treated as one.

## A relay that drowns

With the real network, the referee failed the map of `slow-drowning`. We first blamed the silences that were too young to count.
That was a wrong guess. A drowned gauge is often a relay, so its branch falls silent with it. The patch counted as one silence,
and its one rise was shared between several of the map's cells, though all of it falls in one.

| the cautious bound | `ok` maps that held in every cell, seeds 1 to 3 |
| --- | --- |
| as it was | 74, 82, 76% |
| counts a silence from its first round, once one gauge has been lost | 74, 82, 76% |
| always counts it from its first round | 76, 85, 79% |
| **gives each cell that a patch touches a whole rise** | 88, 92, 88% |
| both of the last two | 93, 95, 93% |

We did not take the last, since every lost frame would then widen every mean by its worst case. The referee's test now
passes the map on all three seeds, but 88% of about 40 maps is still short of 95%. It still fails seed 2 for its `MAX`.

## What is not solved

- The default `surge` of 50 tolerances is 2 m of water or 20 points of moisture. It was set by argument: about a dike's
  height, and about saturation. The whole range would degrade any small region in which one gauge drowned.

**A wrong guess.** We expected the prediction to be the hard part. Its first form was never the cause of a broken
bound. Every failure was in who is silent and why, or in probes that misbehave.
