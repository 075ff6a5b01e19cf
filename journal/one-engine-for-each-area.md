# One engine for each area, and no locks

*Partials, letters and checkpoints have since [been removed](deriving-from-deliveries.md), and are at commit 66d9e9d.*

**The problem.** Any worker must take over any area within seconds. Two workers, or a paused one that
wakes, must never publish different content under one revision. Some queries span 200 areas.

**Ways to be safe.** These were weighed, and only the last was built.

1. *Make every worker compute the same bytes.* When a round closes depends on timing, so each
   closing would have to be logged first, and floating point would have to agree across machines.
2. *Leases with fencing tokens.* The store can compare only the subject being written, so a token
   could not be checked in the same write as an answer.
3. *Propose, and let the store decide.* A revision, or the successor to an area's orders, is written
   by compare-and-set, and the loser is told what stands.

With the third, who runs an area is only a matter of effort. So workers need no leases on areas: each
announces itself, and all compute the same deal from who is alive. It also allows an overlap when an
area is handed back. And the merger needs no memory of what it published, which keeps a day of
answers and partials out of the checkpoint.

**Where to merge.** One merger for the whole site would be a single point of delay. Instead a query is
merged at the area with most of its members, and partials travel as letters through the store, so a
merger that takes over finds them there. Replay drives the same cores, with lists for streams, and an
engine crash there goes through the same checkpoint. `tests/engine/test_core.py` crashes it in every
round and gets the very same answers.

**Checkpoints** are 1 MB an area (0.75 MB compressed, which was not worth it). Taken every round at
national size they would be 200 MB a round on each of three disks. Every third round, staggered, a
takeover solves at most three rounds again, at 0.1 CPU-s each.

**A calculation that fails** would fail again after a restart, since its input is in the store. So it is
logged and contained: that query or round is refused, and the rest go on.
