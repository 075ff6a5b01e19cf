# Refreshing a branch

This is the design of commit 6e7f6ee. [A heavy branch](a-heavy-branch.md) replaced it.

Sums are useless to a base that lacks the sensors' recent values: at the start, after it restarts,
and when a subtree comes from another base. The sensors must then send whole values once, at six
times the bits. For 100 sensors that is one longer frame. For 1,000 behind one bridge it is more than
any message holds, and the first three designs all collapsed there.

| design | 1,000 sensors in calm weather |
| --- | --- |
| A relay asks for a refresh whenever it doubts a child's sums, and drops what does not fit. | Never settled, though the dense code of the time shares the blame. A child whose values were dropped took them for delivered, and sent sums that spoiled the rest. |
| Only the base asks. Doubtful sums travel apart, so they spoil nothing. | Settled after 22 rounds. Dropping at several levels cut the branch into nine groups, whose member lists filled the message. |
| A large refresh is spread over rounds, by holding back light subtrees at the edge. | Stuck for up to 8 rounds at a time. Each hop hears its parent four times in five, so a request died on its way down. |
| **The same, and a relay that was asked keeps asking until its children comply.** | Settles, and stays so. |

Leaving the decision to the base also made moves cheaper. Most stay within one base, which solves the
doubtful group at once, so nothing is refreshed.

A test of a restarted base found one more gap. A relay passed a request on only if some child had sent
sums. But a child that had sent whole values could turn to sums in the very next round.

## Long paths that keep breaking

The real network in `long-valley` has paths of 30 hops, which break every few rounds. A request took
five to ten rounds to go down, and by then the next break had come: only 83 to 89% of the readings that
arrived were solved. Filling the frame with sums gave 90%, because even five sums a sensor cannot find a
reading with no history. Now a root that fails four times in close succession has its branch send
whole values unasked, which gave 96.5%. It counts only failures of most of the branch. Counting all made
roots pay 95 bytes for hours after a base was lost, though their refreshes were working.

Branches of over 230 sensors on such paths, as in `islands` and `thin-bridge`, remain unsolved for long spells.

## Overload

One branch of 1,000 sensors, with five relays in single file at its top, after 12 rounds of warm-up.
Without overload 98% would arrive.

| sustainable, and most in a message | workload | root's bytes | arrived | of those, solved in the round | coarsened |
| --- | --- | --- | --- | --- | --- |
| 224 and 560 bytes | calm | 193 | 94.6% | 100% | 0% |
| | storm | 233 | 91.4% | 99.2% | 24% |
| | radar | 220 | 89.9% | 98.9% | 58% |
| 100 and 325 bytes | calm | 143 | 95.5% | 98.2% | 73% |
| | storm | 153 | 85.9% | 97.2% | 70% |
| | radar | 166 | 86.6% | 97.0% | 70% |

This is the weakest part. A storm's first rounds do not fit, and coarsening takes four to eight rounds
to arrive, because each sensor must do it: its tag covers its symbol, so no relay can round it. One
failed round then costs a refresh of 4 to 16 rounds, in which half the branch is unheard on average.

Doubling the cell saves only about a third of the bits, and an order to coarsen costs a beacon from
every relay. All channels are coarsened together, even if one alone is to blame.
