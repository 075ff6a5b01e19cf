# Restarting a base

A base solves sums against its forecasts of each probe, and reads each message against its child's
member list. Both lived only in memory. So a base that restarted could solve nothing until its
branches had sent whole values again, and in a storm there is no room for those.

## The options

Every base loses power for 60 s in a storm, between the beacons and its children's messages. The
table has the per cent heard in that round and the next two. `small` has 600 sensors, and two such
outages. With none it hears 98 to 100%.

| kept on the base's disk | first outage | second outage |
| --- | --- | --- |
| nothing | 50, 94, 100 | 0, 68, 97 |
| its children and their members | 57, 93, 98 | 0, 86, 98 |
| those, and the last round's readings | 99, 98, 100 | 99, 99, 100 |
| those, and 3 rounds' | 99, 100, 100 | 99, 99, 99 |
| **those, and 8 rounds'** | 99, 100, 100 | 99, 99, 100 |

A longer outage, and the 6,000 sensors of `storm`, which heard 87% in the round before:

| site, outage | nothing kept | with checkpoints |
| --- | --- | --- |
| `small`, 600 s, first | 0, 36, 81, 97 | 0, 89, 93, 96 |
| `small`, 600 s, second | 0, 1, 84, 96 | 0, 95, 96, 98 |
| `storm`, 60 s | 4, 16, 41, 43, 57, 44 | 94, 85, 86, 80, 88, 85 |
| `storm`, 600 s | not run | 0, 65, 59, 74, 77, 83 |

Each is one run, on a network that was still being tuned: that of commit 0d99648 for `small`, and of
aee946d for `storm`.

The member lists alone buy little: a base asks for a missing list within the round, and then cannot
solve the sums behind it.

**Readings, and not filters.** A probe's filters are 144 numbers, and a round's reading is three.
Readings also stay valid when the filters change in a later release.

**Eight rounds,** though one does as well here. A relay sends a sensor's reading in sums after an
absence of up to eight rounds, so the base must have it for that long.

**A record of its own, and not the deliveries.** Those leave the journal as soon as the store confirms
them. A checkpoint is one row a round, written after the acknowledgements have gone.

**Nothing in it is trusted.** A member list has a checksum, and a solution has a tag. A checkpoint from a
later round than the present is ignored, since the decoder would take those rounds for solved.

## What is still wrong

A base that misses a whole round of `storm` is not back in two. A sixth of the readings go unsolved
in the next round, across the gap, and a tenth of the sensors have given up their route by then.

## Wrong guesses

- A test took it that checkpoints 30 rounds old would cost a round. On slow readings they cost none.
- The first checkpoint had each child's id, slot and members. A child's frequency then became part
  of the link, and had to be kept too.
