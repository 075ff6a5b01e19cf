# One evaluator

**The problem.** There were two query engines. Standing aggregates merged each area's partials in NumPy, and tables
ran as SQL over the history. The same mean had a bound of 0.106 in one and 0.350 in the other, and was `ok` 100% and 0%
of the time. Each lacked fixes that the other had. The first also spent spare error on its bound, so that a bound
depended on what was asked, and showed the middle of the worst case: a count went from 161 to "476 ± 367" when a base
was lost, while the truth fell to 146.

**Chosen.** One [record](../docs/why-the-bounds-hold.md#the-record) for each sensor and round, and one evaluator over it,
on DuckDB. A plain aggregate is a plan like any table's.

| option | what we found |
| --- | --- |
| everything in NumPy | Not built. A month of the delta is 26 million records a channel, and we would have rewritten grouping, joins and spilling |
| a statement for each query | 40 ms each, of which parsing is 7 and binding about 25. So 40 queries would take 1.6 s |
| prepared statements | 26 to 31 ms each. We had guessed that they would skip the binding |
| **one statement for each channel and function**, with the queries as a column | 17 ms each, once the algebra was simplified and the threshold became a column too |

The last also did away with partials, the stream that carried them, and the splitting of large letters.

## What it costs

CPU-seconds a round, for 6,000 sensors and 44 queries, on the same recorded deliveries and a busy machine.

| | `storm` | `faults` | `flood` |
| --- | --- | --- | --- |
| before | 0.11 | 0.17 | 0.24 |
| now, in two runs | 0.13, 0.19 | 0.30, 0.32 | 0.37, 0.38 |

History now keeps every record, and not only what was heard. A storm day's files are 2.5 MB, about three times what they
were. A month of daily basin means took 5 s at a load of 69, against 1.0 s before on a quieter machine.

## How wide

Nothing is added for what was asked. The bounds of means are 1.45 to 2.1 times the 95th percentile of their errors, and
up to 2.6 in small calm worlds. Those of counts are 1.1 to 3, and mostly 2, since a bound of 1 gauge becomes one of 2.
That misses the aim of 2 in some worlds. A sensor's dither is fixed, so a bound that just held would miss all day for
one query in 20. We kept the margin (`RISK_MARGIN`, 3.5 deviations).

| the ends of an unheard reading, on the maps of `real-soil` | useful | held |
| --- | --- | --- |
| allow for jumps at a risk of 0.0003 | 0.705 | 0.953 |
| at 0.001 | 0.962 | 0.917 |
| **at 0.001, and wider in large cells** | 0.947 | 0.965 |

One mean there held only 84% of the time, because a probe that seldom fails was given its true, tiny chance of failing.
A variance does not cover a rare event, so any such chance is now at least 0.1.

## Sharing one interpreter

At first every query's revisions had a thread, so that none could wait for another. Under [faults](chaos.md), with
1,870 queries saved, hundreds ran at once and the first answers fell 100 rounds behind. The mark was saved only when
nothing was in doubt, so each restart began that work again. Now first answers go first, few jobs start at once, a job
that has run for a second no longer holds up the next, and the mark moves with the oldest doubt.
