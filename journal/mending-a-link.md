# Mending a link: a second chance for helpers, and a margin for rain

## The problem

On a tree planned from the true links, the links lost 2.7% of readings, against the prototype's 0.5%. The first battery
spent 22 mC a round and the median one 16, against 12.5 and 9.4.

Figures are means over five random sites, two of them rough, for 36 to 54 rounds, one run each. Two runs of much the
same code differ by 0.2 points of loss, and by more if a heavy relay happens to move. Other parts of the node changed
meanwhile, so compare only within a row. "Years" is when 1% of batteries are empty.

## Where the charge went

In mC a round, before these changes:

| | the first eight | median |
| --- | --- | --- |
| sleep, probes, and frames received in vain | 5.2 | 4.6 |
| its own message | 4.5 | 2.7 |
| copies and updates | 0.5 | 1.5 |
| repeats, NACKs and acknowledgements | 3.1 | 0.5 |
| beacons and requests sent | 2.0 | 1.5 |
| beacons heard, and windows for them and for requests | 1.5 | 1.3 |
| its children's and its parent's messages | 1.8 | 0.7 |
| windows for its NACKs and updates | 0.9 | 0.5 |
| its wards: messages, windows and repeats | 2.5 | 2.8 |

No item is large. An empty window costs 0.06 mC before any guard, so the number of windows matters more than their width.

## Why links failed

Nearly every failure was a fade in which no helper could answer. Of three or four helpers, 1.2 had missed the message,
0.6 did not know of the duty, and 0.4 were out of the parent's reach. Only 0.5 held the message.

## What was kept

| change | lost on links | years |
| --- | --- | --- |
| A helper that lacks the message passes the NACK on to the child, and it refuses a ward whose parent it does not hear | 2.7% to 1.6% | 6.9 to 6.8 |
| A helper must list the parent; busy ones are asked only by heavy wards; fewer beacons are heard | 1.6% to 1.2% | 6.8 to 7.3 |
| A finer scale of busy, and a child that helps its own parent hears its acknowledgement too | 1.2% to 1.2% | 7.3 to 7.3 |
| One helper, not two, answers the second NACK, and a busy helper leaves the first | 1.2% to 1.1% | 7.3 to 7.3 |
| A link costs up to three more hops as its SNR nears the edge; four of the five sites in rain | 5.1% to 1.8% | 6.9 to 7.3 |

The third row mended a defect: the ward's window took the parent's frame, so such a child never had an acknowledgement or
feedback, and it was often the first battery. The last row also holds a change to the payload.

The first plan has no SNR, so it takes a link's length as a hint, and drops the margin if the deeper tree has no slots.
From old surveys or none, 46 rounds after the start, the margin gave less: 6.5% to 5.9%, with 1.4 more hops. On the
deepest of those sites it lost more, 8.5% against 6.3%.

**The margin has a price where it never rains on the links.** On `storm`, 30 rounds, it gave 12.3 hops against 9.3, a
heaviest root of 280 against 175, and three times the moves; 97.7% were heard against 98.1%. That run spared links to a
base, which did not help, and was not kept. A cost of 1.75 hops gave a root of 210, and lost 1.3% in rain against 0.8%.
Both the price and most of the gain come from the first plan. With the margin only there, `storm` heard 97.1% and rain
lost 1.1%. With it only in the sensors, `storm` heard 98.6%; rain was not run. The planner has been changed since.

On four sites that were not tuned on, for 60 rounds, all these changes and those to the rest of the node took the loss on
links from 0.78% to 0.56%, and 1% of batteries from 7.0 to 7.3 years. The first battery stayed at 6.5. On `storm` the loss
went from 1.4% to 1.6%, and the first battery from 5.4 years to 5.1.

## What lost

| option | lost on links | years |
| --- | --- | --- |
| Two helpers for light sensors, always | 2.0% against 1.6% | 7.0 against 6.8 |
| Only the child answers a first NACK | 1.4% against 1.2% | 7.2 against 7.3 |
| A child with 12 members leaves the first NACK to a helper | 1.2% against 1.2% | 7.3 against 7.3 |
| Busy helpers do not overhear, but fetch the message when it is missed (with a shorter memory of the link) | 2.5% against 1.9% | 7.2 against 7.1 |
| Busy helpers are asked less | 1.0% against 0.7% | 7.4 against 7.3 |
| A helper listens for two NACKs, not three | 0.9% against 0.7% | 7.5 against 7.3 |
| Guards 0.5 to 0.7 ms narrower, and one window fewer at the child | 1.0% against 0.7% | 7.4 against 7.3 |
| Seven hops for the edge, not three | 2.2% against 1.8% | 7.1 against 7.3 |
| A CUSUM test, to leave a spoilt link sooner | 5.4% against 5.1% | 6.9 against 6.9 |

## Wrong guesses

- **That rain needs a faster reaction.** The moves themselves lose about as much as the poor links: slots are pushed,
  helpers are new, and budgets run out. It is better not to use a link that rain will spoil.
- **That a miss in a fade misleads the choice of frequency.** Leaving those out did not raise the chosen frequency's PRR.
- **That nine years were within reach of tuning.** They allow 16 mC. A relay with two children spends about 17 before
  it helps anyone. It would take shorter headers, fewer beacons, and a lower floor together.
