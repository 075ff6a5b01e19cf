# Balancing the tree: one price for each branch

## The problem

Every relay that sums sends as many sums as its root needs. So a heavy branch has long messages all the way along, loses
more of them, and drains its relays first. The best link is often into the heaviest branch.

## What was tried

Single runs of `benchmarks.network`, as the median share heard over a few random sites. A point or two is noise.

| design | result |
| --- | --- |
| Each relay adds a price for its own load | Subtrees moved back and forth, and never settled. |
| One price, the square of the root's load, judged as it would be after the move | Kept. |
| The load that costs one more hop: 40, 25, 22, 14 | 93.6%, 95.9%, 94.2%, 93.7%. We took 28, in the flat middle. |
| At most two children | 91.4%: worse. |

**When to leave a silent parent.** A sensor that leaves in a hurry takes whatever is near, and undoes the balance. On
the delta in a storm, one run each:

| missed frames before it asks others, and gives up | heard | worst two hours | moves a round | heaviest branch | first battery |
| --- | --- | --- | --- | --- | --- |
| 6 and 10 | 98.0% | 96.1% | 11.1 | 236 | 5.3 years |
| 8 and 12, kept | 98.4% | 97.7% | 7.5 | 190 | 5.4 years |

This last choice was made on that one site, and checked on the random ones only by the final run.

## What is not solved

The plan's heaviest branch on the delta has 162 sensors. Local moves take it to 190 within hours, and at times far
higher, so the sensors make the plan worse. The first battery is such a relay's: it pays for long messages, NACKs,
acknowledgements and updates. Sparing it its wards helped a little. A planner that runs at the base all the time, and
sends orders, is the next thing to try.

## Wrong guesses

- **That a root need only look outwards.** One that lost its base would not ask another root, which was its best choice.
- **That pushing a subtree to earlier slots was harmless.** It cancelled a slot that had already been announced, and
  the parent then listened at the wrong time.
