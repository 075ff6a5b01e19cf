# Tables by interval arithmetic

*Since replaced in part by [one evaluator](one-evaluator.md). The benchmark named here is at commit 66d9e9d.*

**The problem.** A duty hydrologist typed 58 statements without the manual, and 15 were answered. Each
aggregate had its own partial and its own bound, so every new form (a second column, `OR`, `<`, a top ten)
needed new statistics. And `GROUP BY basin` became 35 queries, none of which had the name that was given.

**What made a general answer possible.** The second design gives every sensor an interval in every round: a
hard one if it was heard, and a 95% one if not. Any expression over intervals has an interval.

**Chosen.** Each expression is compiled to three pieces of SQL: its least value, its estimate and its greatest.
A condition has the same three: surely, probably and possibly. DuckDB does the joining, grouping and sorting.
The only new mathematics is for an aggregate whose rows are themselves in doubt, such as `AVG(moisture) WHERE
level > 2`; `query/tables/aggregates.py` has one bound for each. The first design had refused these.

Readings are whole steps, so each interval is first narrowed to the steps inside it. That makes a count exact
where no interval straddles the threshold.

**Measured** with `python -m benchmarks.table_bounds` on eight reference worlds, seed 1, every second round. The
engine is the real one, but the network is the quick stand-in, which hears nearly everyone outside a fault. A
table holds only if all its rows do. The width is the median half-width, over the worlds.

| question | held, in all worlds | in the worst | width | rows `ok` |
| --- | --- | --- | --- | --- |
| mean moisture of each basin, as a table | 562 of 564 | 64 of 66 (`real-soil`) | 0.35 to 0.41 | 85 to 99% |
| the same, as a query of the engine's for each basin | 557 of 564 | 62 of 66 (`real-soil`) | 0.08 to 0.15 | 90 to 100% |
| highest level of each basin | 555 of 564 | 97 of 102 (`flood`) | 0.035 | 83 to 100% |
| sensors under the median moisture | 564 of 564 | | 107 to 293 | 0 to 100% |
| gauges that rose 20 cm in an hour | 564 of 564 | | 17 to 198 | 13 to 61% |

The engine's row asks more of it than it promises, which is 95% for each basin alone.

**What it costs.**
- A table's mean is three to five times as wide as the engine's, which knows that dithered errors cancel. It is
  within the default error, but `ERROR WITHIN 0.2` on a grouped mean is always degraded.
- Counts are wide, since every sensor near the threshold is taken at its worst, and a change doubles each
  interval. So a table's default error for a count is 5% of the members. Even so the count of rising gauges is
  degraded about half the time; its rows still say which gauges surely rose.
- The unheard sensors' intervals are each 95%, which does not make a maximum over many of them 95%. It held
  in 95.1% of `flood`'s rounds, with no margin. Above 95% confidence those intervals are widened as an exponential
  tail would have it. That is an assumption, and was not measured.

**Not built: grouping through partials.** A grouped mean could be a map whose cells are basins, and would be as
tight as the engine's. But it would serve one aggregate of one column, and every other grouped form would need
this path as well.

**One query, and still a status for each row.** The first design's objection was that one bad basin would degrade
all 35. It does degrade the answer, as the fourth promise requires, but each row has its own status and the
reason names the rows.

**Who publishes.** One engine worker, under a lease, from the stored snapshots, with the same compare-and-set as
any answer. It was first planned for the API servers, which already run DuckDB. But they would then have done heavy
work on a timer, and answers would have stopped with them. After the lease holder dies, tables wait about five
seconds, and then every missed round is answered.

**An edit** ends one stored query and starts another, `NAME/2`, in one write behind the cancellation's fence. The
engine sees two queries and needed no change. The API gives both the one name, so history and alerts carry on.
