# A heavy branch

**The problem.** A branch of over about 250 sensors collapsed in a storm. Its messages took several fragments, its relays
ran out of messages, whole rounds were dropped, the base lost the history, and the refresh took still more fragments.

## The causes

Counted in the roots' messages, on sites with one base gone:

- **Coarsening came too late.** In the storm 1 to 3% of readings were coarse, while 20% were dropped. Two of its three
  steps also gave intervals too wide for the engine to count as readings.
- **A request for a refresh took 5 to 8 rounds** to reach the relays that sum. A doubtful group passed its two rounds of
  probation first, and spoilt the rest.
- **A failed probe of a whole sensor stayed in the sums,** where a base with no history must search for it.
- Of 1,330 bits at a root of 280, 780 were sums, 340 whole values and groups, and 210 the header and members.

## The design

Each sensor chooses its own width from its root's load, which it already knows. There is one coarse width. A relay keeps
a few numbers for each child, in place of a table of sensors, and asks a stale child until it complies. A sensor is whole
in all its channels or in none. [The payload](../docs/payload.md) has the rules.

Per cent of readings, before and after, with the same links and routing. Each is one run of 16 to 54 rounds.
`gone` has lost a base, and `true` starts from a tree on the true links. The last six were not used in tuning.

| site | heard | unsolved or no room |
| --- | --- | --- |
| `gone.one-base-1`, 300 a branch | 51.9, 93.0 | 23.7, 3.1 |
| `gone.rough-1` | 92.2, 93.2 | 3.7, 2.0 |
| `gone.rough-11` | 83.3, 88.3 | 4.9, 0.8 |
| `gone.anywhere-12` | 91.5, 95.4 | 0.4, 0.0 |
| `true.anywhere-11` | 93.8, 96.6 | 1.6, 0.3 |
| `true.rough-4` | 92.0, 97.4 | 3.9, 0.4 |
| `storm-1` | 96.9, 97.5 | 0.4, 0.0 |
| `rough-4` | 74.7, 79.9 | 3.4, 0.7 |
| `rough-10` | 89.3, 93.0 | 3.1, 0.4 |
| `anywhere-11`, started late on an old survey | 74.3, 73.6 | 9.9, 5.2 |
| `gone.anywhere-4` | 98.6, 97.8 | 0.0, 0.2 |
| `true.rough-5` | 98.7, 98.6 | 0.0, 0.0 |
| `true.rough-9` | 99.1, 98.6 | 0.0, 0.3 |

Runs are chaotic: one relay's move can double a branch. Near versions of this design heard 89 to 97% of the first site.

## What lost

| option | result |
| --- | --- |
| A child takes two unanswered messages for lost | 10 to 50% of sensors refreshed in every round. Children often miss the answer. |
| A parent takes new members after a missed round for unknown | Up to 6% refreshed a round. Most had moved within one base. Counting unanswered whole values gave under 0.3%. |
| A relay refreshes when it moves after three unanswered messages, and sends more sums after two | Up to 6% a round, and 72% heard on the first site. That run also kept more spare sums. |
| Spare sums never cost a fragment | With 50-byte fragments, 600 sensors stayed in three groups, at four times the bits. |
| An update from every relay when its width changes | 69% heard after a start in mid-storm, with it or without. |

Rejected by argument: a width for each sensor by its own changes, since mixed widths cost up to a bit a sensor; and
layers with a tag each, which a relay could drop, since every sensor would pay three bytes.

## The heap

A relay for 520 needed about 200 kB. Sums and bits in byte arrays gave 162. One table of values for all of a relay's
groups, and collecting after 16 kB, gave 142. Fewer lists while writing brought it to just under 128 on that recording.
On a later one, a relay for 505 needed 138 kB, and one for 218 needed 94. So the aim is not yet safely met at 500.

## What is still wrong

- **A start in mid-storm with 300 a branch hears 69%** over its first hour and a half. The leaves learn the load a hop
  a round, so the first messages are fine and take two or three fragments. A plan that gave each sensor the load should help.
- A request for a refresh crosses a hop in its round about four times in five.
- A base's second try is lost when the root cannot hear the base, or has no messages left.
- A subtree that moves before it hears a request arrives trusted, and costs its new branch a round.
- Large groups need about 1.5 sums for each bit of information.
