# Calling an election

**The problem.** In [run J](chaos.md#run-j) reads stopped for 15.6 s, against the 15 allowed, after one member's
disk was corrupted. We suspected the rebuilding. The members' logs say otherwise: the damaged one was still
waiting at its gate. It had led three streams. Two had new leaders after 4.1 and 4.5 s, but the answers had
none until 14.0 s, when a member that was *already a candidate* stood again and won in 16 ms. So the first
election had failed, presumably by a split vote. The last 1.6 s were one request's timeout and the client's pause.

The server waits 4 to 9 s before each election, so two can take 18 s. No care on the clients' side can keep
the promise.

| option | outcome |
| --- | --- |
| A shorter timer | It is a constant of the server. We would have to build and ship our own. Not built. |
| Ask the leader to step down | Only a leader answers that request. |
| Let reads go on without a leader | Publishing would still stop, and answers were 13.3 s late. Not built. |
| Restart a member that has no leader | It would wait at its gate for the one that has failed. Not built. |
| **Ask for votes in the next term, for a candidate with an empty log** | Chosen. Each member refuses, and then stands itself within 0.8 s, as the server does after any such refusal. |

Each member's process asks all three for their Raft state once a second (`store/member/elections.py`). If a
majority answers twice running and none of them leads, it sends the request. It does so again after 4 and
8 polls, and then leaves it to the server: where a vote takes half a second to reach the disk, short timers would
split every vote.

The request is one that an out-of-date member may send at any time, so Raft's safety does not depend on when it is
sent. A needless one costs an election of under a second. It is in the server's private format, which is one more
reason why the version is pinned. A test holds the server to it.

## Measured

`python -m benchmarks.store.failover`, twelve trials a row, on a busy machine. It gives the longest pause that any
of six clients saw.

| a member is | before: median | worst | now: median | worst |
| --- | --- | --- | --- | --- |
| killed | 7.1 s | 7.7 s | 3.1 s | 5.3 s |
| paused | 7.1 s | 8.2 s | 5.2 s | 5.9 s |

After a pause, most of what is left is the three roll calls for which a client stays with a silent member. At national
size, with the leader killed, the p99 fell from between 7.4 and 11.0 s to 5.0, in one run. There one of four first calls
failed to bring a leader, and the second call did. In the fault test's [run L](chaos.md#every-run), no election was
called except after a fault of a member.
