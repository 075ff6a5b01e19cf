# Reading the latest from any member

No read may pass off old data as the latest, and even a leader can be stale: one that was paused
answers for a moment after it wakes. The starting design says to write a barrier first, and to forbid
direct reads. We kept the barrier, allowed the reads, and later found a barrier that needs no write.

A barrier followed by a read from "the leader" is not enough, since the new leader may take the
barrier and the old one answer the read. The reply itself must prove that it is fresh. A direct read
can fetch the last records of several subjects at one moment, so we ask for the barrier along with the
data. Any member that has the barrier will do, and one that lacks it is asked again.

| way to read | why not |
| --- | --- |
| a consumer for each read | Making one needs the leader of the list of streams, and it may be placed on a dead member. Not built. |
| one request to the leader for each record | A week is 1,008 round trips, with the stale leader as above. Not built. |
| direct reads in batches, proved by the barrier | Chosen. No state on the server, and every member shares the load. |

On three members on loopback, a checked read of the queries took 2.1 ms at the median (90%: 2.5), and a
published answer 5.6 ms (7.5). Callers that wait together share one barrier.

Following a stream needs no barrier. Any member holds a prefix of the log, so a follower just asks for
what comes after its cursor. The server's notice of each new record wakes it, and a poll each second
covers a lost notice.

## A barrier that writes nothing

At first every barrier was an empty write. Among the answers and the queries it stayed for good, at 45
bytes: 1.4 GB a year if some client asks for the latest every second, which is more than the answers take.

| way to be rid of it | outcome |
| --- | --- |
| Let barriers expire | It punches holes in files that the scrubber relies on never changing. Not built. |
| Write the barrier to a stream that forgets | Each stream has its own Raft group, so it proves nothing about the answers. Not built. |
| Ask the leader for its last cursor | We paused the leader, wrote through the other two, and asked it as it woke. **It was stale 20 times in 20.** |
| Ask all three, and take the furthest | Sound only while all three answer, so an outage would need the write again. Not built. |
| Raft's read index, from the members' own reports | Chosen. Stale 0 times in the same 20. |

The server has no read index, but each member will report its term and how much of its log it has applied.
`store/read_index.py` waits for a majority in no later term than a leader, lets that leader apply what it has
logged, and takes its last cursor. Any member's reply then says how far it has reached. A test repeats the
pause, and fails if the leader is believed without the majority.

It is no faster and no slower. With `python -m benchmarks.api.latest --replicas 3` on a quiet machine, three
runs each, the p99 was 8.2 to 9.1 ms with the write and 8.9 to 9.5 without. Flat out, two runs each gave 1,526
and 1,715 reads a second, against 1,618 and 1,756. (A third pair, too short to see a round, gave no figure.)

The streams that forget still write their barriers, and so do the gate and a backup, which are rare.
`fieldsum members` may be run every few seconds, so it writes only to the streams that forget.

It costs each process a second connection, since only the system account may ask, and so doubles the roll
calls on a base's backhaul. And it is one more reason why the server's version is pinned.

## Publishing

Answers are one chain for each query and day, extended by compare-and-set, and a writer reads the whole
day before its first write. A reply that is lost is safe to repeat: the repeat conflicts, the writer
reads back, and finds its own answer.
