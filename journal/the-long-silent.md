# The long silent

[The independent check](independent-check.md) found worlds in which sensors that had been silent for hours
were trusted too much, and the region's bound broke. The difficulty is the price: the same silence
after an ordinary dead relay must not degrade every map. So each idea was run on the recorded
equations of 60 of the check's worlds, and of six runs of `faults` and `one-base`.

| the world | what was tried | what happened | kept |
| --- | --- | --- | --- |
| a dead patch rises twice as far as its rim | add up the error in the *pace* of the weather, round after round | 25 misses before and after | no |
| | fear a peak inside, if the area's largest movement is at the rim | 25 | no |
| | a shared sigma of 0.25 or 0.3 of the movement since | 22 and 23 | no |
| | an allowance of 0.6 of it, from the second round | 2, but `faults` lost one or two more maps a day | no |
| | **the same, rising from the 4th round to the 12th** (`HOLE_GAIN`, 0.7) | 4; on three new seeds, 53 became 6 | yes |
| a few dead among the living | a least sigma, since the checks of their block shrink theirs too (`LONE_GAIN`) | no change that we could measure at 0.35; set to 0.45, as the soil's gains vary by that | yes |
| a whole area silent, its rain gauges last seen dry | unseen weather is measured against the range, if the field was flat | 26 misses became 0 | yes |
| a breach wets sensors, and then kills them | fear any sensor that fell silent just after its block failed a check | 16 wrong `ok` answers became 9, but false alarms cost a run of `faults` 3 maps | no |
| | **fear all the silent, once such losses are too many for chance** (`_alarm` in fears.py) | over four seeds, 35 became 6 | yes |
| a quarter of probes fail | see below | a count that held in 78% now holds | yes |

Our first guess, that the errors came from a drifting pace, was wrong: the rim showed no sign round by
round. The patch simply answered the rain more strongly, which nothing heard could say. Hence an allowance.

**The alarm** first counted failed checks only, and missed a flood that lifted whole zones, which looks
like weather. It then cried wolf three times in one run of `regional`, as one lost link silences many
blocks at once. Asking for losses in two different rounds left one of the three. Asking for
three let 14 wrong answers through, not 6.

**Failing probes** were a plain bug. First answers allowed for them, but a revision began from a tracker
that had forgotten how often probes fail. The rate is also now learnt from the first round, and a run
of failures is weighed against it.

Over the 60 worlds, `ok` answers out of their region's bound fell from 422 to 348, and those wrong by
more than was asked from 206 to 175. Degraded answers out of bound fell from 583 to 353. Useful answers
fell from 67.9% to 67.0%, since these worlds are mostly holes.

## Not mended

Five of the 60 still break the region's bound, where seven did.

- **Three give no sign, or next to none:** only the dead are soaked; a cloudburst on a dead patch; gauges
  that drown before their first high reading. Only a bound that grows quickly with time would cover
  them, and [that was tried](bounds-that-hold.md): it degrades every map behind a dead relay.
- **A breach** takes some rounds to be recognised. In the worst two hours 86% of `ok` answers held.
- **A log-normal channel,** in its first four rounds, when one huge reading has never been heard.
  The cases in which it broke the contributors' bound no longer do, but nothing was aimed at them, and
  the network had changed too. Take that as luck. [It was](a-long-tail.md).
