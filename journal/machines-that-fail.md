# Machines that fail

Five virtual machines: three with a store member each (TLS between them), and between them two workers
and two API servers; one with the bases and the 6,000-sensor field at 60 times real time; one with 26
API clients and 4 direct writers. The clients (`benchmarks/store/witness.py`) record all that they see,
and then check that no acknowledged write, query or cancellation is lost, no revision changed or
doubled, no "latest" older than something already seen, no subscription with a gap, and no due round
unanswered. The power losses drop whatever was not synced. The same 11 faults were run twice.

| the longest pause in writes | first run | after the fixes |
| --- | --- | --- |
| a machine cut off from all | 5.8 s | 7.7 s |
| a member cut off from its fellows, but not from clients | **25.2 s**, the whole fault | under 3 s, and 4.7 s at the healing |
| a machine that hears but is not heard | **16.3 s** | 5.7 s |
| power lost on one (twice) | under 3 s, 7.4 s | 5.1 s, under 3 s |
| power lost on all three for 5 s (twice) | 11.3 s, 10.7 s | 12.5 s, 13.5 s |
| two clocks wrong by a simulated hour, each way | under 3 s | under 3 s |
| a full disk | under 3 s | under 3 s |
| power lost on another, after that disk was cleared | **44.0 s** | 8.2 s |
| the bases cut off for 25 s | none | none |
| violations | 0 in 38,902 writes and 5,044 answers | 0 in 40,653 writes and 3,305 answers |

A round took 10 s. In the second run the longest gap between new answers with contributors was 15.2 s,
apart from the 32.7 s in which the bases were cut off. The writers pause only when all four do, so the
loopback figures below, which take the unluckiest client, are the stricter ones. We wrote this checker
ourselves; [the independent one](chaos.md) runs on one machine.

## What the first run taught

**A member can be alive and useless.** Cut off from the others, it still answers pings, so the client
library never left it, and a follower saw an empty stream and no error. With TLS, leaving a silent
member also seems to have waited on a polite goodbye: answers stopped for 37 s. We now manage the
connection ourselves (`store/connection.py`). Once a second it has its member call the roll of all
members, and it moves on after three calls without a majority. Asking a stream's leader instead would
send every client hopping at each election, and a cut-off leader goes on answering for a while.

**A full disk switches the server's storage off for good,** while the process runs on. Nothing showed
until the next fault, when the cluster had one working member. The gate now reads the server's log,
stops it, and says that the disk is full until there is room.

**A fast clock on a worker refuses rounds that have not happened yet.** They are honest refusals and
are revised when the sums come, but revision 1 is spent. It was [mended later](whose-clock-to-believe.md).

## Again, after reads stopped writing

Since those runs, [a read writes no barrier](reading-the-latest-from-any-member.md), and workers
[take the time from the members](whose-clock-to-believe.md). Someone who wrote neither those nor the
checker repeated the 11 faults, on two-core machines and the `storm` example. Their order and lengths
were rebuilt from the earlier logs, so the moments differ a little. The second run was for a change
that came meanwhile: checkpoints are now written in the background.

| the longest pause in writes | f9334ab | 0de725c |
| --- | --- | --- |
| a machine cut off from all, for 25 s | 4.1 s | under 3 s, and 7.2 s at the healing |
| a member cut off from its fellows | 5.6 s | under 3 s, and 6.2 s at the healing |
| a machine that hears but is not heard | under 3 s, and 7.2 s at the healing | 5.9 s |
| power lost on one (twice) | under 3 s, 5.4 s | 7.7 s, under 3 s |
| power lost on all three for 5 s (twice) | **15.1 s**, 11.9 s | 14.9 s, 13.6 s |
| two clocks wrong by a simulated hour, each way | under 3 s | under 3 s |
| a full disk | under 3 s | 7.3 s |
| power lost on another, after that disk was cleared | 5.9 s | under 3 s |
| the bases cut off for 25 s | none | none |
| violations | 0 in 38,004 writes and 3,091 answers | 0 in 37,077 writes and 3,103 answers |

When all three lost power, the gap between new answers was 20 to 23 s, against 14 s before. It depends
on where in a round the loss falls, and we did not look for another cause.

The clients cannot know the truth, so this time `fieldsum record` ran beside them, and its 62 rounds
were checked as a replay's are, with nothing skipped. No promise was broken in either run. Every answer
to the 40 standing queries was within its bounds, and the busiest sensor sent 2.1 times the median.
The slowest first revision came 0.9 of a round after its round ended, of the two allowed. Those queries
were refused only in the two rounds when the bases were cut off: the wrong clocks cost none.

## One failure at a time, on loopback

`python -m benchmarks.store.failover`: six clients each write to and read from every stream, and the
pause is the longest that any saw. Twelve trials a row.

| | median | worst |
| --- | --- | --- |
| killed, the library's own reconnection | 7.3 s | 8.0 s |
| paused, the library's own reconnection | 7.3 s | 8.2 s |
| killed, ours | 7.4 s | 8.7 s |
| paused, ours | 7.5 s | 8.5 s |

Nearly all of it is the server's election timer of 4 to 9 s, which cannot be set. A split vote would
double it and miss the 15 s target. One did, and members now [call the election themselves](calling-an-election.md).
