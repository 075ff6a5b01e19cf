# A channel with a long tail

The last [independent check](independent-check.md) broke the first promise itself, in three random
worlds with a channel like the flow of rivers: one sensor may read a hundred times its neighbour. In
each, one small box was outside its contributors' bound in a quarter to over half of its rounds.

The model takes neighbours to rise by about the same amount. Here each rises in proportion to its
reading. When a box's border cut a sum that held one huge sensor, its rise was shared out among all,
and the error lay the same way round after round, where checks of the sum's total could not see it.

| on such a channel | contributors' bound broken | region's bound broken | useful in the three |
| --- | --- | --- | --- |
| as it was | 3 of 3 | 1 | .58, .94, .56 |
| all of a cut piece may lie on one side | 0 | 1 | .57, .94, .54 |
| **and a silent sensor may have doubled** | 0 | 0 | .57, .94, .52 |

The price is small because a strained query has its zones cut along its border, and is then exact.
All 16 such worlds among the check's first 100 draws now keep every promise. One from an earlier
seed still misses its region's bound, 97.4% against the 99% that it asks.

**That was no proof, and we were wrong to call it mended.** The check then drew 107 more such worlds.
Some query's contributors' bound failed in 12 before the change and in 11 after it, and in 9 of 117
from a new seed. Four of each are counts, which we had not touched. In several of the rest the channel
was never recognised as lopsided. Each of the 117 still had over 97% of all its answers in bound.

A channel is treated so when neighbours differ by over half of the mean reading above the channel's
minimum, and fully from nine tenths. Those two figures were the first that we tried. We did not try
modelling the logarithm, since sums of readings say little about sums of their logarithms.

**Not mended.** Our first test of this let every reading more than triple while no zone was split into
pieces, and it failed in its last rounds. The rise is shared out evenly, so the field looks ever less
lopsided and the allowance fades. With two pieces a zone it did not fade. The test now covers a
doubling; the cure is to remember that a channel was lopsided.
