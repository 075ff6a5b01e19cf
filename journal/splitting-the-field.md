# Splitting the field between processes, exactly

A split run has to lose and collide the same frames as a whole one. Luck already belongs to nodes
and pairs (a-radio-never-kinder.md). What is left is time: a patch must not run past a frame that it
has not yet been told of.

## How far may a patch run?

Our first plan was fixed steps of one shortest frame, 25 ms, since a frame cannot be heard sooner.
That was a wrong guess. A frame *spoils* another at once, even one that ends a microsecond later, so
the radio itself gives no lookahead at all. Delaying every reception would have given some, but it
changes the model, and 25 ms is 24,000 steps a round anyway.

The lookahead is in the sensors, which sleep. None can send before its alarm, or before a frame has
ended in its next window, whatever other patches do. Each patch promises each neighbour the least such
time over the nodes that the neighbour can hear. Needing no input, the promise leaps over the idle
part of a round, where ordinary null messages would creep.

Measured on a 6,000-sensor storm workload, over its first five rounds:

| patches | messages a patch sends in a round | exchanges that must follow one another |
| --- | --- | --- |
| 4 | 3,000 to 3,900 | 4,200 to 5,300 |
| 10 | 2,300 to 3,400 | 4,200 to 5,900 |

The last column is the price: a round takes at least that many network delays. A sensor that is
searching for the time keeps its window open, and then promises do creep. The 600-sensor workload
with restarts replayed in 46 s on three cores against 11 s on one, so splitting is for large sites.

`tests/sim/test_patch.py` compares every reception and every microsecond of listening, for 2, 5 and
24 patches of nodes that send at random and at the very same instants. `test_host.py` does it with
real sensors over real sockets, one to a host, and `test_replay.py` compares whole records.

## Through the store's NATS, or straight to the neighbour?

NATS was already there. `python -m benchmarks.border_transport` (at commit 6e7f6ee) runs four patches both ways, three
times in turn, uncompiled and on a busy machine. Both sent the same 46,818 frames.

| | seconds a round | CPU-s a round, each host | CPU-s a round, broker |
| --- | --- | --- | --- |
| ZeroMQ, direct | 6.0, 4.8, 3.7 | 2.0, 1.9, 2.1 | none |
| NATS | 6.8, 4.7, 4.3 | 2.3, 2.2, 2.1 | 2.0, 2.4, 2.2 |

For four hosts there is little to choose. But the broker spent 0.5 CPU-s a round for each host, on
the machine that also keeps the answers, and its failure would stop the ground itself. We use
ZeroMQ. The config file already says where every host is, so there is nothing to discover.

## Absence

A neighbour is heeded only while its promise is not in the past. That one rule covers death, a
pause, a partition and a late start: after 4 s of silence we treat its promise as past, and it counts
again once it has caught up. Hosts repeat their promises twice a second, so one that is only waiting
for a third is not given up on. Each absence costs the whole field those 4 s once.
