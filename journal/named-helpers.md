# Named helpers: the third network

## The problem

The second network heard 98% of the delta, on which it had been tuned. On 32 random sites (`anywhere.py hearing`, draw 0,
commit 66d9e9d) it heard 87% of the median ordinary site and 74% of the median rough one, and only 23% and 6% of flood
counts were useful. A fade there can outlast every retry in a round, and one lost link loses a whole subtree. Its helpers
were whoever happened to overhear, so nobody knew whether a link had any.

## The choice

The design note offered two ways: a manager at the base that plans from reported links and sends orders, or sensors that
choose for themselves. **We built only the second**, with a first tree and its helpers planned from the survey. It needs no
path down from the base, which is what a lost base takes away. The two were not measured side by side, as they should
have been, and [the drift in load](balancing-the-tree.md#what-is-not-solved) argued for the manager. [It has since been built](a-manager.md), and measured.

## What was tried

These are single runs of `benchmarks.network` on a few sites. Differences of a point or two in hearing are noise.

| how a link gets its helpers | duties served | messages that a link loses |
| --- | --- | --- |
| The child names them in its beacon | 77 to 80% | 1 to 2% |
| The child also asks each one directly | 97% | 0.1 to 0.5% |

A loss of 1% a link is 10% at ten hops, so only the second would do.

- **Each link keeps the frequency that has worked best.** On a site whose links differ by frequency, first attempts went
  from 77% to 89%.
- **Helpers are installed with the first tree,** and clocks calibrate sooner. The delta's first hours went from 65 to 85%
  heard to 99%.
- **A cost for a thin SNR margin** gained nothing (93.5% against 95.0% without), and was taken out.

## What it costs

Beacons, and listening for them and for wards, cost every sensor. On the delta in a storm the first battery fell from
6.8 years to 5.7. On random sites its median rose, from 6.3 to 6.5 years and from 4.1 to 5.6, but the very worst
fell from 1.8 to 1.6. [The measurements](../docs/measurements.md) have both. The simulation takes about twice as long.

## Wrong guesses

- **That a beacon is enough to hire a helper.** It comes in every third round and crosses the same lossy link.
- **That four missed beacons mean a dead link.** They are four frames. Sensors left good parents whose messages they
  were still hearing.
- **That seven bits tell roots apart.** With forty roots some pair usually collides, and each then took the other's
  branch for its own. There are now eleven.
- **That a beacon's timer could stay put when the clock steps.** The beacon then went where nobody listened.
