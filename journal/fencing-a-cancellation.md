# Fencing a cancellation

**The problem.** A cancellation says "this query ends with round 20", and its write may take any time to
land. In [run J](chaos.md#run-j) one was refused with 503, round 21 was answered, and then the write
landed after all. Queries and answers are in different streams, so nothing put the two in order. We had
twice made the window smaller, by reading the clock at the last moment and by asking a quorum for the
queries at each closing. Neither can close it.

| design | outcome |
| --- | --- |
| Take the end from the store's own stamp on the record | A record is stamped before it is committed, so the window stays. Not built. |
| Write an intent, and only then read the clock and write the end | Sound only while two machines agree on the time, and a crash between the writes leaves work for others. Not built. |
| Write the end into the query's chain of answers | No worker need ask anything. But there is a chain for each day, each of which would have to be sealed, and the list of queries would be a second write. Not built. |
| Note each round in the chain of queries before answering it | Sound, but every process reads that chain as it starts, and it would grow by 52,560 records a year. Not built. |
| **Note each round beside that chain, and let a cancellation compare-and-set on the whole stream** | Chosen. |

**How it works.** Before any answer of a round is published, the round is *opened*: a record in the ledger
says so, and the worker then reads the queries. A cancellation reads the last open round, spares it, and
is taken only if the ledger has not grown since. So a cancellation is either before the opening, and every
worker knows of it, or after, and spares the round. One that stalls across an opening is refused by the
store, and worked out again. No clock is compared.

The check is at the one place where answers are published, so it covers deadlines, revisions and new queries
as well as closings.

**What it costs.** One small record a round, for good, whatever the number of workers. Each worker asks the
ledger once a round, where each area used to, and does so as the round begins. So a closing no longer waits
for the ledger at all. A cancellation is repeated if orders or another query are written in the same few
milliseconds.

A worker opens only a round whose start it has waited for. Opening whichever round the clock shows would let
a moment's wrong time open next year's, and no cancellation could take effect until then.

`test_a_cancellation_whose_write_stalls_...` holds the write while a round is answered. Before the change
the query ended ahead of that round.
