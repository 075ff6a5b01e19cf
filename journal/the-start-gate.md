# The start gate

Raft trusts a member to remember what it acknowledged. A member restored from a snapshot does not,
and cannot know it. With C down, A and B acknowledge; A dies; B returns with an old disk; C returns.
B and C then elect a leader that lacks the write. We knew this from the starting design, and
reproduced it before building anything against it.

## Two designs, and none

- **A mark kept by the clients.** They remember how far the store has acknowledged, and a member
  whose log falls short of that is held back.
- **A gate among the members.** Every start is treated as a start from an old disk. A member goes in
  only after the other two have committed without it, or after all three have stopped and compared logs.

`python -m benchmarks.store.gates` (at commit 6e7f6ee), one run of each, 20 writes at stake:

| history | none | mark | gate |
| --- | --- | --- | --- |
| all three restart | 0 lost, 5 s | 0 lost, 7 s | 0 lost, 8 s |
| A is dead, and B restarts with a good disk | 0 lost, 2 s | 0 lost, 1 s | 0 lost, **waits for A** |
| the case above | **20 lost** | 0 lost, waits for A | 0 lost, waits for A |
| the same, and the mark was saved just before C went down | **20 lost** | **20 lost** | 0 lost, waits for A |
| the same, and the mark was on A's machine | **20 lost** | **20 lost** | 0 lost, waits for A |

The mark does wait less. But to be safe it must be on a disk before each acknowledgement, and on a
machine that outlives the one that failed. That is a replicated log, which is what we were trying to
protect. The last two rows are staged (we hand the mark back as it would have been), and the
benchmark flatters the mark by keeping it in Raft's own units.

We chose the gate, and pay with row two: a second failure stops the service until the first is
mended. There is no override, since none is needed. A machine that is gone for good is replaced by an
empty folder.

The guide first said to do that "under the same address", which an operator may not have, and no test
did it. One now kills a member for good while only one survivor has the last writes, stops the others, and
brings in an empty member at another address. Nothing is lost. It then starts the old machine again. With
its old certificate it would have passed the gate and voted under the newcomer's name, we reason, so the
guide has the certificates renewed, and the test sees it kept waiting.

## Starting cold

"The best log starts first" is not enough for us, because each stream has its own Raft group, and
after a loss of power each member may be best in a different one.

1. *Always make the worst copy of each log drop it.* The server counts an empty log's vote only when
   all three vote, so the best two decide. This is one rule, and it was our first. Then we found that
   the server rebuilds a stream from its log after a crash, so dropping a log means fetching the whole
   stream again: 39 s for three years of answers on loopback, with one copy fewer meanwhile.
2. *Hold back one member that is best in no group.* This costs nothing, but there may be none.

We try the second, and fall back on the first. A property test holds both to "no two voters can
outvote the best log", and a test on real servers holds the server to its habit about empty logs.

Positions are read from the server's own files (`raft_logs.py`), which is why its version is pinned.
A test compares them with what a running server reports.

## Five members

With three, one dead member and one reboot is an outage, which is the price above. Five pay less, by the same rule.

- *Warm:* a majority, so three of the other four, commit without the starter.
- *Cold:* a write is on three disks. One may be absent and one bad, so any four disks have a complete copy.

Two members may compare different sets of four, and then hold back different latecomers, so that the three who lack a
write all vote. We could have made them agree first, which is one more consensus protocol. Instead five members never
hold anyone back: each drops a log if it is the worst of those that it saw and fewer than three have the best. A property
test lets every member see a different set. The cost is that one member may fetch a stream again after a power cut.

A member now moves with no restart of the others. Each report names the addresses that its sender knows, and a member
ignores those who know it by another. That shuts out the old machine even with a valid certificate.

## Wrong guesses

- That a member which the leader calls *current* has the data. It has the Raft log. A restore of
  3.4 GB reported success while two members held nothing. The gate, the restore and
  `fieldsum members` now write a barrier and ask each member whether it has stored it.
- That a damaged member could be treated as empty in a cold start. A false alarm would then be a
  second bad disk. A disk is now set aside only after the other two have shown that they hold everything.

## What is not covered

Two bad disks at once. And one narrow case with a single one: in a cold start, a Raft log that is
damaged in its middle looks longer than the server will find it to be. That loses a write only if the
member held back was the other holder of it, which needs the third to be behind in that group and
ahead in another.
