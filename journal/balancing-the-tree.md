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
acknowledgements and updates. Sparing it its wards helped a little.

## Wrong guesses

- **That a root need only look outwards.** One that lost its base would not ask another root, which was its best choice.
- **That pushing a subtree to earlier slots was harmless.** It cancelled a slot that had already been announced, and
  the parent then listened at the wrong time.

## A second look

We listed the best moves out of overloaded branches, by the true links, and asked why they were not made. Most needed
earlier slots for a whole subtree, or rested on news that was 10 to 70 rounds old. Each figure below is the mean share
heard on eight hard sites, in the hours after a lost base or a late start. Rows compare only within a group.

| design | heard |
| --- | --- |
| As it was: a subtree makes room for a move, from the leaves inwards | 69% |
| Heavy subtrees move sooner; and push their children's slots | 69%; 67% |
| No move by choice that would change a slot. Kept | 72% |
| Five more extras in [the floor](the-message-budget.md) | 79% |
| | |
| No such moves, and three more extras | 76% |
| and relays in heavy branches watch other branches' beacons. Kept | 77% |
| and a move's chance is 70%, not 30%, with no rule for light subtrees | 78% |
| Narrower gaps between slots; faster invitations | 75%; 75% |

Only the budget is well beyond the noise. The rest were kept because together they gained two points again on the next
payload, and took three rules out: making room, the light subtrees, and a limit on a branch's load when joining.
[A manager](a-manager.md) for the present tree was tried too, and lost.

**Patience mattered more.** Most heavy moves left a parent that was alive, and had only run out of messages. On four
planned sites in a storm, one run each:

| | heard on each, % |
| --- | --- |
| Leave after 6 missed frames, or 4 unheard messages | 99.2, 93.4, 98.2, 85.5 |
| After 9, or 6. Kept | 99.3, 97.9, 99.1, 93.5 |
| As the first, with a chance of 20% for a move by choice | 99.2, 97.0, 98.3, 88.3 |
| As the first, with a deeper token bucket and a slower start after a restart | 99.4, 94.8, 98.4, 89.0 |

So the chance of a move went back to 30%, and a restarted sensor has five spare tokens and not ten. On six unplanned
sites the mean heard was 94.4% with the patience alone, and 95.2% with all three. More patience (11, or 10) gave 93.8%,
no cost for a thin margin 94.5%, and a sixth extra in the floor with half that cost 93.5%. The price is that a dead
relay's subtree waits about a round longer.
