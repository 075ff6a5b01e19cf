# Who is a suspect

**The problem.** A flood count read "0 ± 10, ok" with 30 gauges under water. The first cure looked for patterns in the silences: a patch,
a burst, low ground, or movement first. Gauges that drown one at a time fit none. In `slow-drowning` the region's bound then held for 44 to 53%
of `ok` answers, and an `ok` `MAX` could miss a drowned gauge for good.

**The assumption that failed** was that the deliveries can tell drowning from wear. We took the water off that world's 36 dead gauges, so that they
die dry, and every delivery was the same. So no last reading or trend can help, and a bound that holds in one world is as wide in the other.

**Chosen.** The missing fact comes from the site: `drowns_alone`, true by default of lengths. One ditch can fill unseen, but land floods
over an area. On such a channel every silence of two rounds is suspect. On the rest only a patch is, or a sensor that was moving fast.
The tests for bursts and low ground went. They, and four cures that lost, are at 6e7f6ee.

## What it costs

The useful share on the same heard readings of 13 random sites that heard 95% or more, in every third round. Nothing drowns in them.
Coverage alone limits counts to 0.93. The `MAX` is of all of a site's levels, within 0.25 m, and is not in the first column.

| who gets the worst case | all | counts | maps | `MAX` | `slow-drowning`, `few-drown` |
| --- | --- | --- | --- | --- | --- |
| nobody (`--rival no-worst-case`) | 0.981 | 0.93 | 0.87 | 0.57 | not run |
| the four patterns | 0.951 | 0.89 | 0.76 | 0.45 | both fail |
| all that missed two rounds (`worst-case-for-all`) | 0.910 | 0.80 | 0.59 | 0.18 | the first fails |
| as below, but on every channel (`all-drown-alone`) | 0.938 | 0.85 | 0.70 | 0.18 | not run |
| as chosen, but a branch shares two drownings for eight rounds | 0.961 | 0.85 | 0.81 | 0.18 | both pass |
| **a branch shares them only in its second round** | 0.958 | 0.83 | 0.81 | 0.18 | both pass |

The last costs a little more, but gauges that drown among dry sensors are marked within two rounds, as promised.
A world in which a fifth die in a day (`attrition`) falls from 0.94 useful to 0.63, since its levels are no longer known.

`slow-drowning` first passed when silences of one round shared the recent rate of deaths. Until then its maps missed in the very round of each
drowning, and held for 76%. Grouping a branch by its eight nearest neighbours broke large ones into many, and left counts 0.82 useful, against 0.85.

Of the 380 answers that are degraded on those sites, 81 lack coverage, 248 have suspects, and 51 are too wide without any.

**Maps that are never useful** were not the evaluator's doing. One site's smallest cell has 3 of its 11 sensors dead since installation, and soil differs by 7 points
between neighbours. Their errors were 0.99 of the stated deviation. Another site had a cell of which nobody was heard. We did mend one thing: sensors that were
never heard shared their whole error if any others nearby had merely lost a frame.

**A test that no system can pass.** One asked that a branch which is lost for five rounds degrade nothing. A drowned polder delivers the same, and must be marked
in its third round. The test now shows that.
