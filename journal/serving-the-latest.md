# Serving the latest answers quickly, and never stale

**The problem.** Thirty clients want the latest answers in under 50 ms at the 99th percentile. But a
server that is cut off from the quorum must not pass off what it last saw as the latest, so memory
alone will not do: each request has to be confirmed by a write that a quorum puts on disk.

**How it is measured.** `python -m benchmarks.api.latest` starts the 6,000-sensor demo at 60 times real
time. Thirty clients each hold a subscription and read all 40 latest answers five times a second, for
20 s. A wait is timed from when the request was due. A run fails if a reply holds anything older than
that client's subscription had already shown it; none has.

## Options

1. **Keep nothing** (`--rival`): write a barrier, then read each query's newest day from the store.
   It could not keep up: 39 of 150 reads a second, and a p99 of 11.6 s (one run, on a busy machine).
2. **Memory alone, with a lease.** Not built. It saves a write, but is stale for as long as the lease
   lasts, and relies on clocks.
3. **Memory behind a barrier** (chosen). The server follows the stream of answers and keeps each
   query's newest as ready JSON. A request writes a barrier, takes in whatever lies before it, and joins
   the bytes. Requests that arrive during one barrier share the next, so the cost of the disk is spread
   over all who wait.

"Newest" is the highest round and then revision. The last record published will not do, since it may be
a late revision of an old round.

## The tail was the garbage collector

With one more client running EXPLAIN, past questions and exports without a pause (`--analyst`), the p99
rose from 15 to 247 ms. I blamed the interpreter lock, since that work runs on a thread, and expected to
need a second process. That was wrong. On a busy machine, two runs each:

| | p99, ms |
| --- | --- |
| as it was | 177, 141 |
| `gc.freeze()` after start-up | 44, 27 |
| that, and threads switched every 0.2 ms in place of 5 | 67, 41 |

The computations make enough objects to set off full collections, and each of those walked all of
scipy, pandas and xarray. Freezing is one line. Faster switching did nothing good and was dropped.

## Result

On an otherwise idle 32-core machine, with the cases running side by side, three runs each, alternating:

| case | reads a second | p50, ms | p99, ms | p99 without the freeze |
| --- | --- | --- | --- | --- |
| one store member | 150 | 2.7 to 2.8 | 10.5, 9.8, 10.2 | 10.6, 9.8, 10.6 |
| three (`--replicas 3`) | 150 | 4.2 to 4.4 | 12.3, 13.1, 12.3 | 12.4, 12.8, 12.1 |
| `--analyst` | 150 | 4.4 to 4.6 | 23.1, 23.4, 24.7 | 61.7, 60.2, 42.2 |
| flat out (`--per-s 0`) | 1,741 to 1,869 | 15.3 to 16.6 | 26.5, 25.9, 27.3 | 36.2, 37.4, 29.3 |

Again at dfefc48, for 30 s a run, with the demo and its clients held to three cores of a busy machine (a load
of 16 to 36 on 32 cores). No reply was stale.

| case | reads a second | p50, ms | p99, ms | worst, ms |
| --- | --- | --- | --- | --- |
| one store member, three runs | 150 to 151 | 4.0, 2.9, 3.3 | 15.0, 6.9, 11.6 | 44.8, 13.5, 44.8 |
| three members, once | 150 | 7.4 | 27.0 | 52.2 |
| `--analyst`, once | 151 | 4.9 | 35.4 | 60.7 |

## What it costs

- As measured here, each barrier was a synced write that stayed in the store for good. It has since become
  [a question to the members](reading-the-latest-from-any-member.md#a-barrier-that-writes-nothing).
- A server learns a query's older latest answer when it is first asked, by reading that query's newest
  day. So the first request after a start is slow, in proportion to the number of queries.
