# Chaos: the promises, checked from outside

`make chaos` was written by someone who wrote none of the system, from the five promises and
`docs/`. It imports nothing of fieldsum, and `lint-imports` keeps it so. The power cuts, the changes to the site and
`make drill` were added later, by the developer of the store.

## What a client is promised

| promise | where | check |
| --- | --- | --- |
| A query that was acknowledged, or ever listed, is in every later list, unchanged | promise 3; api.md, "201" | `acknowledged_queries_survive` |
| A cancellation holds on every server, and the round under way is the last | api.md, routes | `cancellations_stick` |
| One key makes one query, on any server, for ever. A repeat gets 200, and another question 409. No query appears unasked | api.md, "Saving a query" | `one_key_makes_one_query` |
| A published revision is never lost or changed, contributors included | promise 3 | `answers_survive_unchanged` |
| Revisions count up by one, in the order of publishing | reading-an-answer.md | `revisions_count_up_by_one` |
| Events and changes give every revision once, in order, from a cursor of any server | api.md, "Keeping up" | `followers_miss_nothing` |
| The latest holds all that was published before the request, and all up to its own cursor | api.md, "Keeping up" | `latest_is_never_stale` |
| History holds every revision, in order | api.md, routes | `history_is_whole` |
| Every due round gets an answer or a refusal, even after an outage, and no other round does | promise 4 | `due_rounds_are_answered` |
| `ok` means that coverage and both bounds are as asked. The rest give a reason, and a refusal no numbers | promises 1 and 4 | `status_is_honest` |
| Contributors are members, each listed once, and as many as is said | promises 1 and 2 | `no_contributor_counts_twice` |
| 95% of values are within their bound of the true readings, for contributors and for the region, `ok` and `degraded` apart | promise 1 | `bounds_hold` |
| A sound request succeeds, or gets a 503 that says why | api.md, "Errors" | `errors_are_as_documented` |
| Without a quorum nothing is saved, and nothing is called the latest | operations.md | `nothing_succeeds_without_a_quorum` |
| A member with an old, empty or damaged disk catches up unaided, and every role comes back | operations.md, "When something fails" | `the_cluster_heals` |
| Writes, reads and answers resume within 15 s of any single failure | operations.md | `service_resumes_in_time` |
| An answer comes within two rounds of its round's end, or of a failure's | promise 4 | `answers_come_within_two_rounds` |
| Readings held up behind a failure arrive later as revisions | promise 3; operations.md | `delayed_readings_are_not_lost` |
| A version of the site that was acknowledged is kept, once | changing-a-site.md | `site_versions_survive` |
| A correction revises every answer that it bears on, and says why | changing-a-site.md | `corrections_reach_the_past` |
| Each chore has the outcome that its guide gives | operations.md, users.md | `drills_go_as_documented` |

Members and true values are those of the site in the answer's round, which `chaos/site.py` works out for itself.

`tests/chaos/forgeries.py` plants violations of each kind in a real record, and the tests require
that each is caught.

Not checked here: the three-times-median rule and the sums themselves, which no client can see and a
replay's record shows; alerts and exports; and faults that need real machines, namely power loss, a
full disk and clock skew. A reading counted twice shows here only if it moves a value out of its bound.

## How

A cluster is the `storm` example (6,000 sensors, 40 standing queries) at 120 times real time, so a round
takes 5 s. It has three members, and two each of workers, API servers, bases and field hosts. Six
clients write, two list queries, seven read the latest, four read history, three poll the changes and
eight subscribe. They change server all the time, give a request 5 s, and send three saves in ten to
both servers at once.

A seed deals 40 faults from a deck (`chaos/schedule.py`): 34 single failures, and 6 of several
machines, among them the sequence in which plain Raft loses writes. A member is chosen for leading some
stream at that moment. Half the failures last 18 s, so that service must resume without the victim. The
next comes 1 to 5 s after the cluster is whole. A seed repeats the schedule, but not the system's timing.

Choices that bear on strictness:

- **Stale** is judged without the servers' clocks. Once any client has seen an answer, every request
  sent later must reflect it, and all that comes before it in the feed.
- **Resumed** means for the unluckiest client: the longest errand, retries and failover included. A gap
  between anyone's successes would hide one wedged server. For answers it is the time until *every*
  standing query has the round, beyond the moment at which that usually happens.
- **A cut is silent**, and delivers late what was sent meanwhile. Closing the connections would tell
  both ends at once, which no real cut does.

## What it found

| finding | cure |
| --- | --- |
| One flipped bit in a Raft snapshot, which the gate did not check, made a member crash at every start, for ever | a member whose server cannot read its disk is rebuilt (180d689) |
| The guide said to let a member catch up before touching the next, and gave no way to see that it had | `fieldsum members` (180d689) |
| One key sent to two servers at once got 201 from both, though it made one query | a record names the call that wrote it (5632717) |
| A cancellation held up by an outage landed after its own repeat, and moved the acknowledged end a round earlier | the round is read at the moment of writing (426285b) |
| A repeated save got 409, "the name is taken", if its twin was saved between the look-ups of key and name | names are read first (426285b) |
| One query, read by name, came from a server's cache, and could miss an acknowledged cancellation | it is read from the store (426285b) |
| A base silent for four rounds was replaced by its refuge just as it came back. The recall overtook the move, and *both* areas fell from 5,100 sensors heard to 1,200 for ten rounds | shorter outages are sat out, and a move is never recalled in flight (845fc02) |
| A subscriber of a server that had just restarted was sent ten answers twice. Its read from the store had run ahead of the server's own feed, which then passed them on again | live answers at or before a subscriber's cursor are dropped (`api/feed.py`) |

Each of the API's six now has a test that fails without its cure (`tests/api/test_races.py`, with the
cancellation of run E). They hold one server's request at the very step, so they need no luck.

An API server also once exited during the alert tests. Two causes fit, and each is now reproduced by a test
and mended; we cannot say which it was. A webhook that resets the connection as it opens gives the
`AttributeError` noted below, in 113 of 500 calls. And a server gave up for good if the store was silent for
three seconds just after it had started.

The three races needed a request to be stalled for seconds while its repeat went ahead. Two showed
only in run A, when the machine was starved, so a bad test bed had its use.

## Every run

All were on one 32-core machine that other work kept at a load of 15 to 55.

| run | commit | faults | outcome |
| --- | --- | --- | --- |
| trial, seeds 101 to 103 | 1c4cd85 | 26 | **Failed.** Nothing lost or changed. The crashing member; 35 double 201s; two delays over 15 s (17 and 36 s) and three thin rounds, when the test's own proxy had stalled |
| A, seeds 1 to 5 | 7fa1224 | 112 | **Failed.** Nothing lost or changed. 206 double 201s, the backdated cancellation, four false 409s and the refuge. Five clusters were confined to ten cores and starved: 20 delays over 15 s, up to 87 s, and 538 late answers. Ended early by hand, by holding a field host down |
| B, seeds 1 to 4 | 3910bee | 147 | **No verdict on the answers**: the test crashed in seed 1 after 27 faults, and its audit ran out of time in the other three. In their 120 faults no query was lost, and the worst delay after a single failure was 10.0 s. Thin rounds after a field host's pause, as with the refuge |
| C, seeds 1 to 4 | da4cf2e | 160 | **Failed on one subscription in 10,117**, with the ten repeats. Every other check passed, over 112,548 requests, 6,814 queries and 50,073 revisions. Bounds held for 99.8% or more of each kind |
| D, seeds 1 to 3, `--only 'api kill' --faults 6` | 2a3b6c9 and that cure | 18 | Passed. The race is too rare for this to prove the cure |
| E, seeds 1 to 4, `--faults 28` | 6e63c37 | 112 | **Failed on one cancellation.** It came 0.65 s before the site's clock started, and the query was still answered in round 0. The system was fixed, and the check left alone |
| F, the same | ce10479 | 112 | **Passed all 18 checks**, over 85,080 requests, 6,287 subscriptions and 34,347 revisions. The worst delay after a single failure was 8.5 s |
| G, seed 2 | 342700f | 40 | Passed all 18, with barriers that write nothing. The worst delay after a single failure was 8.8 s |
| H, seed 1 | 2320c69 | 40 | Passed all 18, **with little to spare**: answers were 13.9 s late after one member was cut off. The answers had a leader again in 7 s, but the stream of checkpoints took 14 s to elect one, and that of fields 25 s. A worker waited for its writes to both, though they can be recomputed. It now makes them in the background |
| I, seeds 1 and 2, `--faults 28` | dfefc48 | 56 | **Passed all 18**, after the last fixes, run once by someone who wrote none of them. 42,988 requests, 3,378 subscriptions and 16,200 revisions; bounds held for 100.0% of each kind. The worst delay after a single failure was 9.6 s for writes, 8.6 for reads and 8.4 for answers. After the two cuts of a member, answers were at most 5.9 s late |
| J, the same | 5f0b8af | 56 | **Failed three of the 18 checks**, [in four places](#run-j), and was not run again. No query or published answer was lost or changed, over 42,730 requests, 3,464 subscriptions and 16,507 revisions |
| K, the same | 818d101 | 56 | **Passed all 18**, after two fixes for run J, run once by someone who wrote neither. 41,838 requests, 3,508 subscriptions and 16,496 revisions; bounds held for 99.6% or more of each kind. The worst delay after a single failure was 9.0 s for writes, 8.1 for reads and 8.5 for answers. The machine was quieter than in run J, at a load of 4 to 18. Run J's two other failures did not recur, but were not yet mended |
| L, seeds 11 and 12 | b8e5772 | 80 | **Passed all 18**, with all of run J mended; run by the author of the last fixes, at a load of about 20 to 35. 50,471 requests, 3,974 subscriptions and 25,056 revisions; bounds held for 100.0% of each kind. The worst delay after a single failure was 7.9 s for writes, 5.3 for reads and 7.4 for answers |
| M, seeds 13 and 14 | 4845401 | 80 | **Failed one check:** in seed 13, three rounds heard 1,215 to 1,895 sensors, against 5,191 before. In the same minutes both clusters' simulated fields fell up to 23 rounds behind the clock, presumably starved by other work. The engine [took the slow bases for lost](repairing-routes.md) and moved both areas, which is now mended. The other 17 passed, over 53,696 requests and 26,750 revisions; the worst delay after a single failure was 9.0 s |
| N, the same | 1e6b53c | 80 | **Passed all 18**, run once after that fix, by its author. One field again fell 9 rounds behind. 51,629 requests and 27,741 revisions; bounds held for 99.6% or more of each kind. The worst delay after a single failure was 7.2 s for writes, 5.4 for reads and 8.9 for answers |
| O, seeds 21 and 22, `--faults 28` | 81471e9 | 56 | **Passed all 18**, run once by someone who wrote none of the system, at a load of up to 29. 33,826 requests, 2,526 subscriptions and 13,592 revisions; bounds held for 100.0% of each kind. The worst delay after a single failure was 6.2 s for writes, 5.3 for reads and 6.3 for answers |
| P, seeds 23 and 24, `--faults 28` | a50e59c | 56 | **Passed all 18**, after the last fixes, run once by someone who wrote none of the system, at a load of up to 42. 34,945 requests, 2,483 subscriptions and 16,551 revisions; bounds held for 100.0% of each kind. The worst delay after a single failure was 6.5 s for writes, 5.3 for reads and 3.8 for answers |

Runs A, C, E and F together are 496 faults in which no query or answer was lost or changed. `make chaos SEEDS="1 2 3 4"` repeats
run C, in a quarter of an hour on about nine cores. `python -m chaos 1 2 3 4 --faults 28` takes ten minutes.

Seconds of delay in run C, median / worst. The worst after a single failure was 9.6, against the 15
allowed. The 5.4 of a silent API server is the clients' own timeout. Rows for several machines include
the time for which they were held down.

| role | fault | times | writes | reads | answers | whole after repair |
| --- | --- | --- | --- | --- | --- | --- |
| api | cut | 4 | 4.3 / 5.4 | 4.2 / 5.3 | 0.0 / 2.1 | 1.0 / 2.3 |
| api | kill | 4 | 0.9 / 6.3 | 1.2 / 4.4 | 0.0 / 1.2 | 4.2 / 8.0 |
| api | outage | 4 | 1.1 / 6.6 | 3.2 / 5.8 | 0.0 / 0.1 | 5.3 / 6.7 |
| api | pause | 4 | 5.4 / 5.5 | 5.3 / 5.3 | 0.3 / 0.8 | 0.5 / 0.9 |
| base | ancient disk | 4 | 0.7 / 7.7 | 0.3 / 0.5 | 0.0 / 0.0 | 0.4 / 0.7 |
| base | corrupt disk | 4 | 0.3 / 0.4 | 0.1 / 0.3 | 0.0 / 0.0 | 0.5 / 0.8 |
| base | cut | 4 | 0.7 / 4.3 | 0.5 / 4.4 | 0.1 / 0.7 | 0.3 / 0.6 |
| base | empty disk | 4 | 0.6 / 1.2 | 0.2 / 0.3 | 0.0 / 0.0 | 0.5 / 0.7 |
| base | kill | 4 | 0.5 / 6.1 | 0.4 / 3.3 | 0.0 / 0.0 | 0.6 / 1.0 |
| base | old disk | 4 | 0.5 / 5.3 | 0.3 / 5.3 | 0.1 / 1.1 | 0.4 / 1.1 |
| base | outage | 4 | 0.8 / 9.6 | 0.2 / 2.4 | 0.5 / 0.9 | 0.7 / 1.1 |
| base | pause | 4 | 0.5 / 1.3 | 0.2 / 1.1 | 0.5 / 0.7 | 0.2 / 0.3 |
| engine | cut | 4 | 2.8 / 5.4 | 0.2 / 6.3 | 0.4 / 2.8 | 0.4 / 1.6 |
| engine | kill | 4 | 1.8 / 5.0 | 0.2 / 0.2 | 0.1 / 1.6 | 0.6 / 1.0 |
| engine | outage | 4 | 0.6 / 6.5 | 0.2 / 6.0 | 1.2 / 2.6 | 0.7 / 1.1 |
| engine | pause | 8 | 0.7 / 5.4 | 0.2 / 5.3 | 0.3 / 4.3 | 0.3 / 1.2 |
| field | cut | 4 | 0.7 / 5.0 | 2.6 / 5.9 | 0.2 / 0.8 | 0.3 / 0.4 |
| field | kill | 4 | 0.5 / 7.7 | 0.3 / 1.0 | 0.6 / 0.7 | 0.6 / 0.9 |
| field | pause | 4 | 3.1 / 7.3 | 0.3 / 6.8 | 0.6 / 1.1 | 0.3 / 0.4 |
| store | ancient disk | 4 | 5.4 / 8.7 | 7.0 / 8.6 | 3.7 / 5.3 | 11.6 / 22.3 |
| store | corrupt disk | 8 | 2.9 / 7.7 | 5.8 / 7.1 | 3.6 / 6.3 | 9.8 / 16.0 |
| store | cut | 4 | 5.1 / 8.9 | 6.0 / 7.0 | 2.9 / 4.9 | 5.6 / 8.3 |
| store | cut from peers | 8 | 5.1 / 7.3 | 4.5 / 8.5 | 4.0 / 5.9 | 5.1 / 10.3 |
| store | empty disk | 8 | 4.6 / 7.6 | 5.8 / 7.3 | 0.6 / 5.6 | 11.9 / 15.5 |
| store | kill | 4 | 6.5 / 8.1 | 6.4 / 7.7 | 6.0 / 7.2 | 11.2 / 12.0 |
| store | old disk | 4 | 6.2 / 8.0 | 5.5 / 6.0 | 3.3 / 4.5 | 8.8 / 9.6 |
| store | outage | 4 | 5.2 / 5.8 | 6.5 / 6.7 | 2.6 / 3.1 | 4.6 / 5.6 |
| store | pause | 8 | 5.6 / 9.4 | 5.4 / 7.2 | 2.7 / 4.5 | 6.6 / 9.3 |
| store | rotting disk | 4 | 4.1 / 6.6 | 4.7 / 8.5 | 1.5 / 2.7 | 7.2 / 20.6 |
| several | all members apart | 4 | 20.5 / 22.9 | 22.7 / 24.7 | 20.2 / 21.6 | 7.5 / 11.5 |
| several | amnesia by empty disk | 4 | 24.7 / 31.2 | 24.7 / 29.2 | 23.9 / 28.7 | 17.7 / 23.8 |
| several | amnesia by old disk | 4 | 22.8 / 23.2 | 24.0 / 25.6 | 21.1 / 24.9 | 14.7 / 16.3 |
| several | blackout | 4 | 27.0 / 28.4 | 26.6 / 31.9 | 22.5 / 24.2 | 11.6 / 14.2 |
| several | melee | 4 | 5.5 / 12.5 | 6.4 / 11.0 | 4.1 / 9.4 | 5.9 / 7.2 |
| several | two members down | 4 | 36.6 / 43.2 | 37.6 / 42.8 | 36.5 / 43.7 | 29.1 / 30.6 |

Mistakes in the test itself, each mended without touching a limit, a seed or the clients' load:

- The proxy found each caller by reading `/proc/net/tcp`. Members that are cut apart redial many times
  a second, and the look-ups stalled the proxy for a minute. It now asks the kernel about one socket.
- A request caught by an outage of *several* machines was charged to the single failure before it,
  which explains some of run A's delays. Such a wait now stops counting when the outage begins. A second
  reader checked this: all of a wait before the outage still counts against the 15 s.
- The audit had 90 s to read 1,700 histories in turn. It now reads 16 at once, and has 300 s.
- Under uvloop, httpx raises `AttributeError` if a connection is reset as it opens. The test uses plain
  asyncio.

## With the second design

Seed 1 on `storm`, 53 faults, on a busy machine. **`make chaos` does not pass yet.** In all three runs no query, answer or
version of the site was lost or changed, and at least 99.4% of each kind of bound held.

| code | single failures followed by over 15 s without answers | rounds that heard too few | other |
| --- | --- | --- | --- |
| before the fixes in [losing derived data](losing-derived-data.md) | 7, up to 130 s | 3 | 579 late answers |
| 3887d01 | 3, up to 56 s | 4 | |
| be50f8a | 1, of 20 s | 16 | a table's revision did not name its correction; mended since |

The long delays follow the worst power cut, while the engine is still catching up without its checkpoints.

`make drill` passed in its last two runs (the second at ee20c61), in about six minutes. Its first runs found a published
map's note changing with the site, and a repeated save being refused after a change of the site.

## With one evaluator

Seeds 1 to 3 side by side, on 32 cores at a load of 25 to 60, with the second design's network. There are three more
faults, and a new check that the history and the answers agree. **`make chaos` still does not pass.** In both runs that
were judged, no query, answer or version of the site was lost or changed, and every bound over contributors held.

| code | over 15 s without service | late answers | rounds that heard too few | answers behind the history |
| --- | --- | --- | --- | --- |
| a thread for each query's revisions | not judged: the engine [fell 100 rounds behind](one-evaluator.md#sharing-one-interpreter) | | | |
| one revision at a time | 3 | 1,043 | 61 | 4,028 |
| plain revisions beside those of tables | 0 | 0 | 44 | 62 |

In the second run all three clusters stopped together for 50 s, which accounts for the late answers and two of the three
delays. The third was 16.7 s after an engine was paused. Revisions were up to 70 rounds behind, since the plain
aggregates took turns with every table.

## With the third network

We traced the failures above, and those of seed 3 on four cores at 6e7f6ee, which broke four checks.

- **Answers behind the history** were revisions still owed at the audit, while `/healthz` said that all was well. It now fails until they are made.
- **A day was sealed over and over** while a lagging field still delivered to it, and each time all its answers were worked out again. It now
  stays open until its deliveries settle, and a later backlog doubts only its own rounds.
- **The check of delayed readings used the wall clock,** and a field that lags is struck in earlier rounds. It now uses the field's own, with the same
  limits. Since that can leave fewer rounds to check, each round's answer must also have all that the bases' logs say they journalled.
- **Rain.** With no fault at all, seed 1's network hears 5,987 sensors in round 53 and 2,913 in round 63. That alone breaks the check's limit of three quarters, which stands.

A seed now needs six cores to itself. With less, the two field hosts wait for each other, and fell up to 100 rounds behind.

**`make chaos` still does not pass.** Each seed ran once, on six cores of a shared machine. In all three, the answers had all that was journalled, and agreed with the history.

| seed | what failed |
| --- | --- |
| 1 | three rounds of rain heard 71% of what was heard before |
| 2 | answers took 16 to 22 s after three single failures, and the audit waited 52 s for `/healthz`, which counts as a read. The field was up to 20 rounds behind |
| 3 | after the last fault, reads took 31 s and answers 22, and 51 answers were late. The field was 50 rounds behind |

At 591362a, with the manager, seeds 1 and 2 ran side by side on 13 cores of a busy machine. Nineteen checks held, among them all those
on lost or changed data. Three broke, and are not traced: service resumed too slowly 14 times (one read took 102 s), 125 answers were
late, and 51 rounds heard too few sensors. Seed 3 broke the first of those three times, and the last four times.

## Run J

It differs from run I only in how some bounds are worked out. Both shared the machine, at a load of 20 to 37.
All four were later traced and mended, as told below the table.

| seed | what a client saw | what is known |
| --- | --- | --- |
| 1 | A query's cancellation was acknowledged in round 2, and it was still answered in round 3, 3.4 s later | A member had been paused 1.1 s before the cancellation. We guess that the worker was attached to it, and had not heard |
| 2 | A query was answered in round 21, and then turned out to have ended with round 20 | Its cancellation got 503 while the store had no leader, and yet was written, with the round in which it was sent. The answer was published before the repeat was acknowledged |
| 2 | After a member was cut off, round 2 was refused for the whole site. One area's readings then made a revision, and **the other's never did**: 2,732 were heard, against 5,219 before | The field sent as many frames as usual, and round 3 heard 5,234. Whether the sums reached the store was not traced |
| 2 | After one member's disk was corrupted, a read took 15.6 s, against the 15 allowed | Answers were 13.3 s late. Not traced. The next worst delay after a single failure was 9.1 s |

**The missing revision** was an old bug. The store's files showed that the sums had arrived, and that
the area had solved round 2 again with all of them, but for one query only: a query whose news came
in the same instant. Solving marked the sums as counted before they had been weighed for the other
queries. They are now weighed first.

**The answer after a cancellation** could be made to happen by stalling a worker's watch on the
queries. A worker was made to ask a quorum for them before it acted on a base's closing. Each fix has a test
that fails without it.

**The cancellation that landed late** needed more than that read, and replaced it: see
[fencing a cancellation](fencing-a-cancellation.md). **The slow read** was an election that failed at the first
try: see [calling an election](calling-an-election.md).
