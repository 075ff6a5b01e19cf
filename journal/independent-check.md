# An independent check of every promise

## With the manager

At 591362a, the last change to the source, someone who wrote none of it made three live runs: 300 to 400 sensors, two bases,
three store members, 21 clients and 31 faults. Of 7,246 answers with a figure, 7,245 were in bound. No reading was counted
twice, and no acknowledged query or published answer was lost or changed. The busiest sensor sent 2.43 times the median's
messages. **With every engine down, eight rounds were answered 2.5 to 5.4 rounds late.**

A base killed in round 26 led to a switch in round 34, when 96% were heard. Restarting the engines ordered no second one, and
a base that was only cut off from the store caused none. Not checked: old disks, power loss, plans from reported links, alarms,
and 6,000 sensors.

| changed test | verdict |
| --- | --- |
| chaos, `delayed_readings_are_not_lost` | The same limits, and a stricter comparison with the bases' journals. When the field lags it covers fewer rounds. |
| a fifth of the gauges die, and means stay narrow | **Looser.** It now holds only for a channel that sets `drowns_alone` to false. By default such deaths degrade the mean. |
| a branch lost for five rounds degrades nothing | Dropped, rightly: a drowned polder delivers the same. |
| a base restarts with no checkpoints | Recovery is as strict. Its guard is **weaker**: it takes a late round, and not only a lost one, as proof that checkpoints matter. |
| a sensor is heard two rounds after a restart | Had been deleted, and is restored. |
| the payload's harness | **A little kinder**: every node knows its root's load at once, and urgent feedback has no limit of hops. |

## The third network, and one evaluator

Someone who wrote none of the code recorded 21 clients of a live site (300 sensors, two bases, three store members, two
engines, two API servers) through 18 faults: kills, pauses, restarts and empty disks, of every role. The second run was
on a heavily loaded machine, after the last change to the source.

| | 55549c6 | cd18125 |
| --- | --- | --- |
| requests; answers | 14,004; 2,179 | 13,449; 2,204 |
| answers in bound | 1,958 of 1,958 | 1,996 of 1,996 |
| readings counted twice | 0 | 0 |
| acknowledged queries lost; answers lost or changed | 0; 0 | 0; 0 |
| `ok` below what was asked | 0 | 0 |
| busiest sensor over the median | 2.50 | 2.57 |

With both engines held down for three rounds, two rounds were answered late, within a round of the restart. With the
truth shifted by three rounds about half the bounds failed, so the check can fail. Partitions, power loss, old disks and
sensor deaths were not tried. Rounds were 5 s long, and most answers came just too late for the referee to call them useful.

The same person read the changed tests, and found these weaker than before:

- Scattered gauges that drown get two rounds' grace, not one, and a relay that drowns three, not two. In those rounds an
  answer is `ok` and wrong for its region. That leaves no slack in the fourth promise.
- A lost branch now degrades counts and maps from its third round, not its sixth.
- A restarted sensor is heard later after it finds the time, and the test of an old join request warms up for longer.
- Nothing replaces the tests that answers do not wait for snapshots, and that a fresh area does not read every delivery.
  A restart during a long catch-up is only partly covered.

The old limits of the drowning, lost-branch and restart tests are back in the suite, as four expected failures. The system
has still to be mended to meet them.

## The second design

Checked by someone who wrote none of it, from the five promises and docs/. The client and the checker import
nothing of fieldsum, and are not in the repository. The checker noticed all eight lies that were put into a copy of a record.

Each run was `fieldsum up --replicas 3 --speed 120` on one of our example worlds, with a new seed, and ran once. Fifteen clients
saved, edited and cancelled queries, subscribed, read back, asked about the past, answered alarms and revoked tokens. From the second
run on, one more corrected probes. Meanwhile bases, workers, API servers and members were killed, paused, wiped or given old disks, up
to all three members and a base at once. Every request, reply, event and webhook call was held against the true readings.

| commit | world, sensors, rounds | faults | requests | published answers | contributors' bound missed | region's bound missed | busiest over median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cddcc65 | `small`, 500, 110 | 39 | 16,668 | 5,611 | 0 of 5,483 | 2 of 5,882 | 2.38 |
| fadef64 | `faults`, 500, 110 | 36 | 16,965 | 4,242 | 0 of 4,134 | 1 of 4,540 | 2.14 |
| fadef64 | `drowning`, 400, 110 | 36 | 16,757 | 4,604 | 1 of 4,532 | 0 of 4,937 | 2.00 |
| 6ff2e5b | `small`, 500, 80 | 28 | 12,636 | 3,746 | 1 of 3,622 | 3 of 3,922 | 2.21 |
| **bf93c69** | `small`, 500, 80 | 24 | 12,341 | 4,092 | 0 of 3,954 | 0 of 4,252 | 2.31 |
| **bf93c69** | `faults`, 500, 80 | 26 | 12,800 | 4,126 | 0 of 4,052 | 0 of 4,352 | 2.38 |
| **04cd705** | `small`, 500, 80 | 25 | 12,641 | 4,129 | 0 of 4,017 | 0 of 4,321 | 2.23 |
| **04cd705** | `faults`, 500, 80 | 26 | 12,734 | 3,754 | 0 of 3,632 | 0 of 3,943 | 2.38 |

At bf93c69 every check passed. **At 04cd705, the final code, a second person ran them again, and one check of 42 failed in one run:** after a
backdated revocation, 25 answers named the old site version and counted the new one's members. None was `ok`, and revision 2 named the new version.
The merger gives an answer the old version when an area has not yet seen a correction, so that it will be worked out again; that needs a field of its own.
The last run was started twice, since its first start had the wrong number of sensors. In no run was a reading counted twice, an acknowledged query lost, a published
answer changed, a due round left unanswered, an event missed or repeated, a stale reply given, or a revoked token accepted. The checker was
corrected twice: for a webhook call that came after it had read the history, and to accept an alarm that fires again and truthfully says why.

Answers were later than two rounds only around faults of the store, the workers or the API servers. The checker allowed 15 s and two rounds
from the end of such a fault. The latest was 6.5 rounds late, at 5 s a round.

Also tried: 369 hostile requests (roles, other people's queries, disabled users, webhooks to private addresses, oversize bodies, odd SQL),
at cddcc65 and bf93c69, with no 500 and no access gained; and the tutorial from a fresh clone, at 8a13b61 and ca033d4.

### Findings

| finding | state |
| --- | --- |
| A ranking was `ok` 13 times while one of its rows had a bound of up to 11 times what was asked. That broke promise 4. | mended in 430bea3, and not seen at bf93c69 |
| After a spell of no data, an alarm read "surely above 5: between 3 and 29". | the same |
| On a busy machine the demo's first revision was a refusal in 9 of 11 rounds, as the simulator fell behind. | mended by halving its speed: 7 of 7 were `ok` |
| A table with no natural unit has no default limit on its error, and was `ok` at 46 ± 26. | its author reports a fix; not tried again |
| A base that is down for a second can lose its whole round: 0 of 500 were heard, and never revised. The answer is an honest refusal. | now documented |
| An answer published just as a correction lands can name the old site version and count the new one's members. All 8 were then revised. It was seen again at 04cd705. | open |
| A save that is followed at once by a loss of quorum stays in the audit log with no target, and outcome `unknown`. | mended |
| A table asked in a site's first round can be refused for "round -1". 150 headers get a closed connection, not 431. A count over 1e308 is saved, and then refused with a traceback in every round. | mended |

### Tests that their authors had changed

| change | verdict |
| --- | --- |
| A gateway's restart | **Weakened**: 10 ms where 2 ms passes, and three frames 220 s late were expected. It is 2 ms again, and the restart behind a relay that hides the port is an expected failure. That limit remains. |
| `chaos/` | No limit or timing was eased, and the deck grew. **Two checks had loosened**: `ok` rows of a degraded table were not judged, and a query's cells and note could change. Both are restored, and the short run passes. |
| The swarm | **Smaller**: 4 seeds where there had been 40, and of seeds 0 to 40 only the next one, 4, failed. It now has 8, with that one an expected failure. Its new check of promise 2 is stricter. |
| The budget's property test | It no longer asserts that every scheduled message may be sent, but only those of a sensor that keeps its slot. That follows a change of design. |
| Three radio tests, stretched to fit the duty cycle | As strict: the same frames, chances and limits. |
| "A wake-up waits for the frame being sent", deleted | The rule changed. Its successor checks, as exactly, that the second frame is withheld. |
| The webhook of the alert tests | A paused server once closed a call after its headers, and the test's webhook took that for a notification. It now ignores an incomplete request, only in the two tests that pause or kill a server. A second person found it as strict, given that restriction. |
| The MQTT kill test's broker | As strict, and it passes. The failing run on amqtt was not repeated. |

`make chaos` was not run here. Its author reports that "delayed readings are not lost" fails on `storm`, where rain alone takes away more
than the check allows. That check is unchanged.

**Not checked:** faults at 6,000 sensors, cut networks, power cuts, damaged disks, five members, backups, upgrades, killed field hosts,
sign-in, e-mail, external gauges and the console. Promises 2 and 5 rest in part on the logs of `fieldsum record`.
[The swarm](the-swarm.md) has broken promise 5 at hourly rounds, and promise 1 once; seven replays here, with rounds of 120 to 3,600 s, kept promise 5.

## The first design

All that follows is about the first design.

The system has been checked seven times, each time by someone who had written none of its code, and who
started from the five promises, the README and docs/. The sites come from a generator that is not ours, so
they are not in the repository. Their records were judged by a program that imports none of fieldsum.

## How things stand

The last check was of a50e59c, which holds the last fixes. Each part ran once, on seeds that had never been
used. The sites of the check before it, at 81471e9, were then replayed too.

**Every part passed: no run broke any of the five promises, and on no site did degraded answers miss too
often.** That mends H, I and K, though a few bounds of I still miss. Late sums can still be lost (J), and
reading the fixes found one small gap (L).

| part | size | result at a50e59c |
| --- | --- | --- |
| [the fault test](chaos.md#every-run), run P | 56 faults under load | passed all 18 checks |
| odd sites and random draws | 239 and 150 | passed, and three were rightly refused |
| draws with a log-normal channel | 122 more | passed |
| the sites and draws of the check before, less the six largest | 493 | passed, with the four that had failed; the same three were refused |
| the live check | 10 faults | passed all 34 tests, and 2,971 bounds held |
| odd requests, a stray datagram, two restores | 16 tests | passed |
| what operators rely on | 215 tests | passed |
| `python -m tests.node.swarm 31001 31500` | 500 small networks | passed |
| the simulator, by a recount | 79,260 receptions, 56,209 transmissions | nothing is free, and its code is unchanged |

Not repeated since 81471e9: seven runs of 900 sensors that made witnesses work hard. Every sum was right, the
busiest sensor sent 2.83 times the median, and they found J.

### Open findings

**What is left of I.** In the draw with 40 faults, 6 degraded answers still miss the region's bound, where 28
did. They are two queries in three rounds, with 6 to 8 of their 20 sensors heard. The worst is 30 wrong with
a bound of 8, which at 81471e9 was 19; it is a rain gauge's mean, and a whole silent area had gone from dry
to the top of the range within two rounds. This is
[the limit that the README states](the-long-silent.md#what-no-bound-can-know).

**J. What a base overhears can shut out late sums.** This came with [witnesses](witnesses.md). If a root's
frame is missed, the base passes on whatever it overheard of that branch. The root sends its sums again a
round later; they overlap, and the engine drops them whole. So nothing is counted twice, but those readings
make no revision. In three runs with restarts, overhearing gained 1,330 readings and shut out 111; with
relays cut off on purpose, 2,327 and 757. The worst round had 825 sensors, and would have had 853.
[The engine's document](../docs/engine.md#revisions) now says so.

**L. Raising `store.raw_days` leaves a file unwatched.** A file of raw sums that has begun to expire is
never again checked for damage. If sums are then kept for longer, that goes for the rest of the file too,
and for new sums that are added to it: a byte changed in one went unnoticed. It is the price of the cure
for a worse fault, by which raising that setting made a healthy disk look damaged.

**A stolen sensor can forge its whole area.** A leaf nine hops out sent the sums of another branch of 15
sensors, and was believed in 3 of 8 rounds. Relays cannot check what they add. The documents once claimed
less harm, and now say this.

### One test was replaced

At 81471e9 the live check did not start on its new seed. Its generator had drawn two counts over a basin with no gauge,
and `up` refuses such a query. No fault had been dealt. The test now requires that refusal, by name, and
then asks those two of the whole site. Its seed, faults and limits are the same. Another reader found it as
strict.

No fault test became less strict since 535a647: `chaos/` and the swarm are unchanged. A unit test of a long
tail was replaced by a harder one, and the old one still passes. Three new unit tests of fears were eased
from a drift of 0 to 1% of a spread. Between 81471e9 and a50e59c four tests were added, and none changed.

## What is claimed

*Live* is a cluster of three members and 500 sensors in a heavy storm. Sensors die, restart and are jammed,
and ten faults kill, pause or wipe bases, workers, API servers and members, some two at once. Every request,
reply and webhook call is recorded, and held against the true readings. Letters and numbers point to
findings.

| claim | from | tried by | at a50e59c |
| --- | --- | --- | --- |
| Bounds hold over the contributors | promise 1 | sites, draws, live | held; once broken (B, 1) |
| The region's bound holds, `ok` or `degraded` | reading-an-answer | the same | held; once broken for `ok` (A) and for `degraded` (H, I, K) |
| No reading is counted twice | promise 2 | every sum of every site, of the swarm and of the live record | held |
| Queries and answers survive, and never change | promise 3 | live; the fault test; crashes and cuts of over a day | held |
| Late data makes a revision | promise 3, engine | the fault test; witnesses | held for a base's backlog, once broken (G); **not always for stranded sums** (J) |
| A shortfall is marked within two rounds | promise 4 | sites, draws, live | held; once broken (B) |
| No sensor sends over three times the median | promise 5 | the same; the swarm | held, with no slack: 21 sites reached 3.00. Once broken (3 to 6) |
| No answer lies past a query's end; service resumes in 15 s | engine, operations | the fault test | held; once broken (G) |
| Totals, quantiles, extremes, `>=`, `AT` and `BETWEEN` are within their bounds | language | live | held |
| Regions have the stated members; `FOR` and `EVERY` give just their rounds | language | live | held |
| A gauge's chance is honest, and the field is within its 95% bound | reading-an-answer, console | live | held |
| A revision has more contributors, or a better status | engine | live | held |
| Alerts follow their rule, in order, at least once, signed; no redirect is followed, and no secret shown | alerts | live, with the webhook down for two faults | held |
| An export holds published revisions; `fieldsum watch` never gives up, skips or repeats | api | live | held |
| Roles, an `id` every three seconds, and no 5xx but 503 | api | live; hostile bodies | held |
| Every saved query can be read and cancelled | api | odd names, channels and folders | held; once broken (F) |
| A restore keeps queries, answers and cursors, and later answers are right | operations | live; restores while the sensors run on | held, 0 of 486 missed; once broken (D) |
| `up` stops all its roles, even on `kill -9`, and resumes with no gap | operations | live | held |
| Only the simulator knows the truth, and nothing is free | simulator | review, and a recount | held |

These held in earlier checks, and were not tried again: `EXPLAIN`, `GROUP BY` and unique names; a token on
all 27 routes; loopback by default; the other formats of export; the same record with any `--cores`. `site
check`'s forecast was tried once, and was false twice (E). Power loss and wrong clocks were tried
[on real machines](machines-that-fail.md).

**Covered only by the project's own tests:** that a slow base keeps its sensors, that small late gains add
up to 5%, and that `fieldsum members` leaves nothing behind. **Not checked:** the units under systemd
itself; the limits of 1,008 answers and 2,500 area-rounds to a question; a base's 0.3 MB a day; a sensor's
32 KB since it gained witnesses; and the measured figures in the README and docs/.

### What operators rely on

These run on sites of 100 to 500 sensors, mostly under clients that save, read and follow the feed. All held
at 81471e9 and at a50e59c.

| claim | tried by | at first, at 535a647 |
| --- | --- | --- |
| The steps for several machines; HTTPS; a member is replaced at a new address | seven hosts on loopback, each with only its listed secrets | held |
| The units | `systemd-analyze verify`; their commands in a hand-made copy of their sandbox | no step made the backup's folder; backups were readable by all |
| A damaged member is noticed and mended | one bit in its raw sums; spoilt checksums and one bit in its answers | **unnoticed: a past round gave 4 of its 144 readings** |
| A damaged store of one stops and says so, or for `meta.inf` serves nothing and names the cure | 11 kinds of damage | **with its checksums spoilt too, 73 of 147 answers were lost and published anew** |
| A store of one survives a full disk; a bad backup is refused; one member is restored into three | a small disk; three spoilt backups | held (the first two at 58e9367) |
| A base's full or damaged disk costs only coverage | a small disk; flipped bits; a ruined journal | held |
| Retention ends sums and fields, and nothing else | kills, a wipe and long stops | held, but a refusal gave the wrong reason |
| Each limit of the API | 5,100 subscribers, 200 computations; other limits set low | unfinished requests were kept for ever |
| A slow subscriber delays no one and misses nothing; a stuck one is dropped | 60 stuck and two slow | stuck ones kept their sockets, and a slow one was given up on |
| Admission's verdicts, each weighed with all before it | 64 saves on two servers, under kills | held |
| The console shows what was published, and when it is cut off | Chromium, through five outages | a silent server looked live for 40 s |
| Slow webhooks hold up no other; a key is known after a restart; a site's mistakes are placed | 41 that hang or drip; four mistakes | held |
| The tutorial, the language and the guide to a site work as written; a compiled simulator gives the same record | every block; four worlds | the guide's sample was stale |

A repeat at eeebb34 **failed three of 211**: the sample again, and two timed tests, with four clusters on
four cores. Beside stuck subscribers a fast one's p99 rose from 0.44 to 1.64 s, and of 136 computations too
many, only 45 were refused within 3 s. Nothing was changed for those two. They passed at 535a647, 9dfa0e7,
81471e9 and a50e59c; want of CPU is the likely cause, but was not shown to be. The test of `meta.inf` was changed to
follow its cure; another reader found it too lax, and added to it. Five mistakes in the checker's own
scripts were mended.

## The sites

They have 5 to 1,500 sensors, and six have 6,000. The draws mix their traits at random.

- **Shapes:** strips, a ring, islands, a chain, one way into a base, 400 in earshot of it, twelve bases,
  most out of reach.
- **Links:** a wide grey zone, lopsided, half unsurveyed, surveyed but absent, fades of 50 ms to 15 minutes,
  0 to 60% loss.
- **Radios:** rounds of 30 to 7,200 s, frames of 20 to 1,500 bytes and up to 2 s, 1 to 64 frequencies, 500
  ppm.
- **Channels:** 34 at once, on or off, log-normal, carried by one sensor or by none, dear to sample.
- **Queries:** confidence 50 to 99.9%, coverage 0 and 100%, 300 at once, a new count in each of 215 rounds.
- **Weather:** white noise, both rails, spikes, a shuffle, a cloudburst or a tide on dead ground, a dyke
  breach.
- **Faults:** at time zero, for over a day, blackouts, restart loops, a deaf base, and 40 of any kind at
  once.

No draw was ever dropped, and sites that are rightly refused count as runs. A bound that broke may be the
region's, and of degraded answers alone.

| commit | what | seed | runs | died | broke a bound | broke another promise |
| --- | --- | --- | --- | --- | --- | --- |
| 182fe21 | the first sites | 1 | 106 | 0 | 8 in all | |
| 185974c | the same | 2 | 106 | 0 | 6 in all | |
| e5f0d55, 6c500bf, ce10479 | the same | 3, 4, 5 | 106, 106, 112 | 0 | 0 | the same 3, the fifth |
| 9e80b6e | new sites | 1, 2 | 109 each | 2 each | 4, 3 | 0 |
| 9e80b6e, 342700f | draws | 1 | 227 | 0 | 8 | 0 |
| 9e80b6e | draws | 3 | 150 | 1 | 3 | 3, the fifth |
| 8846620 | sites; the eight draws that had failed | 1 | 127; 8 | 0 | 4; 6 | 0 |
| f6c453e | draws | 2 | 45 | 0 | 1 | 0 |
| dfefc48 | sites; draws; sites aimed at the fifth promise | 3 | 239; 150; 31 | 0 | 4; 4; 0 | 0 |
| dfefc48 | log-normal draws | 3 | 107 | 0 | 14 | 1, the fourth |
| 5f0b8af | sites; draws, three of which its fix was made on | 3 | 239; 150 | 0 | 4; 1 | 0 |
| 5f0b8af | log-normal draws | 3; 6 | 107; 117 | 0 | 13; 13 | 1, the fourth; 0 |
| 535a647 | sites and draws, less the six largest, to compare | 12 | 383 | 0 | 9, of which 4 degraded only | 1, the fourth |
| 81471e9 | sites; draws | 12 | 239; 150 | 0 | 2; 1, degraded only | 0 |
| 81471e9 | log-normal draws | 12 | 110 | 0 | 1, degraded only | 0 |
| **a50e59c** | those of 81471e9 less the six largest, with the four that its fixes were made for | 12 | 493 | 0 | 0 | 0 |
| **a50e59c** | sites; draws; log-normal draws | 13 | 239; 150; 122 | 0 | 0 | 0 |

The live check passed at 9e80b6e, 8846620, f6c453e, dfefc48, 5f0b8af, 818d101 and 81471e9. The swarm passed
2,000 seeds at dfefc48, and 1,000 at 81471e9.

### Poor, though no promise is broken

Each figure is one run at 81471e9. Counts suffer first, as they ask for 90% coverage. **Repair in deep trees
is the weakest part.**

| site | useful | counts |
| --- | --- | --- |
| 6,000 sensors: a strip 70 hops deep, with scattered faults | 0.76 | 0.25 |
| 6,000 sensors: 30% restart, a base is out, and the flood kills gauges | 0.57 | 0.25 |
| the other four of that size | 0.88 to 0.95 | 0.61 to 0.88 |
| a few surveyed long links do not exist | 0.48 | 0.01 |
| 40 faults in four hours, on four sites | 0.23 to 0.81 | 0.14 to 0.83 |
| a dead patch under a cloudburst; a breach | 0.41; 0.42 | 0.08; 0.81 |
| 40% of the sensors die at once | 0.18 | 0.21 |
| three of five bases are lost in turn | 0.45 | 0.33 |
| many counts, each over its own threshold | 0.40 | 0.30 |

The 380 sites and draws that ran at both commits average 0.74 useful, against 0.75 at 535a647. Some fell
far: the links that do not exist from 0.64, and two log-normal draws from 0.55 to 0.00 and from 0.62 to 0.13.
The last fixes cost little: 490 sites and draws average 0.711 at a50e59c, against 0.714 at 81471e9.

A restart can cost 500 to 750 s of listening, and a blackout 2,500 s, against 35 s for ten ordinary hours.
That is days of a battery's life for each event, but projected from so short a run, the first battery lasts
only a few years, or less than one.

## Findings that were mended

**A. Sensors that were long silent were trusted too much.** This broke the region's bound, even in `ok`
answers. Under a breach a map was `ok` while 10.5 wrong, with a bound of 2.9. Under a cloudburst on a dead
patch 70% held, and where only the dead were soaked, 67%. A first cure left five such worlds failing at
dfefc48. After [a second](the-long-silent.md), the four sites among them pass on the new seed.

**B. A log-normal channel broke the contributors' bound too.** Of 128 such draws it failed in 5 at 9e80b6e,
11 at 8846620 and 15 at dfefc48; the rise was never traced. One box's `ok` answers held in 9%, and one draw
broke the fourth promise. The first fix, 5f0b8af, mended only the draws that it was made on: 11 still
failed, and 9 of 117 new ones. After [the second](a-long-tail.md), none of 133 new draws broke the
contributors' bound.

**C. One wrong time at a base silenced its area for good.** The modem's port took datagrams from anyone, and
one that named round 1,000 made the engine close every later round empty. Datagrams are now signed
(7d71ca3), and such a closing is not believed (228d186). The check now meets only the first defence.

**D. After a restore, a count was out of its bound in 14 of 20 rounds.** The sensors held a recipe that the
backup had never seen, and the engine gave its version to a new one. A lease is now numbered by its round
(b4be736).

**E. Some sites collapsed with no fault at all,** while `site check` forecast 97% heard. With 800 sensors
behind two relays frames overflowed, and 0.12 of answers were useful; at 8846620, 0.79. With 400 in earshot
of a base, slots were crowded: 0.73, then 0.98. A base that lived but heard nothing got no refuge: 0.21,
then 0.73.

**F. Smaller things.** The store never started in a folder with an accent in its name. A frame of under 32
bytes ended a run midway. A first query with `/` in its name could be neither read nor cancelled, and one
with no members stopped `up` without being named.

**G. The fault test failed at 5f0b8af in four places,** one of them late data that made no revision.
[Run J](chaos.md#run-j) has them and their cures. Reading the first two cures left three doubts, which led
to [a fence](fencing-a-cancellation.md) and to
[counting gains for each query](which-late-data-is-worth-a-revision.md#gains-that-were-lost).

**H, I and K. Degraded answers missed the region's bound too often,** on 4 of 496 sites at 81471e9. The
referee leaves that bound out. At a50e59c none misses on three of the sites; the fourth is told above.

- **H. An area that had never been heard was counted by its prior.** A count of 150 gauges said 76 ± 64, and
  the truth was 0; 82% held. Such an area is now treated as absent.
- **I. A front fell on sensors that had just gone silent.** With a base jammed 77% held, and in a draw with
  40 faults 95%, where 99% was asked. Ground far from any sensor heard is now
  [feared sooner](the-long-silent.md).
- **K. A silent sensor on a long tail outgrew its allowance.** A box was 570 low with a bound of 440; 86%
  held. The allowance now [grows with the heard sums](a-long-tail.md).

The first check found these.

1. A fine map saved mid-run held in 67% of rounds. Its cuts repeat every round, and were counted as fresh
   checks of the model.
2. A channel whose `min` is not a multiple of its `step` gave wrong sums. `min` is now lowered to a
   multiple.
3. The allowance trusted the survey, and with a gloomy one the busiest sensor reached 3.33 times the median.
4. Every restart granted fresh frames, and relays that kept restarting reached 3.83.
5. The first fix for 4 kept a network from waking after a blackout; see below.
6. The median was zero while over half of the living sensors had lost the time, or where rounds were over an
   hour. Lost sensors now [call for the time](calling-for-the-time.md), and such rounds are refused.
7. One replayed notice put a restarted sensor on a false time for good. It now searches again unless a
   second frame agrees. Sensors fooled together could still confirm each other; that was not tried.
8. The stolen sensor, which is not mended.
9. Up to 13% of sensors had no landmark, having chosen a frequency with no neighbour on it, and could stay
   lost for many hours.
10. Rounding followed a channel's range, not what was asked. On a very wide range 0.21 of means were useful;
    0.87 with the unit capped by `max_error`, and 1.00 by 16 steps as well, for 0.3 years of battery.

### What a restarted sensor may send

Six restart sites on two seeds. "Useful" is for a strip of 800 sensors that all restart at once.

| spare frames in the hour after a restart | runs that keep promise 5 | useful |
| --- | --- | --- |
| 1.4 | 7 of 12 | 0.08, 0.45 |
| 1.4, but all if no neighbour was heard | 4 of 12 | 0.08, 0.45 |
| 1.4, or 5 if no neighbour was heard; a refill for retries only (0a850a7) | 9 of 12 | 0.43, 0.90 |
| 1.4, and all the rest regained over the hour | 11 of 12 | 0.87, 0.93 |
| 1.4, and 0.7 of the rest regained over the hour | 12 of 12 | 0.89, 0.94 |

The guess that woken sensors needed more frames was wrong, as the second row shows: they need them later.
The last row was chosen, but it was no proof, and on a fresh seed the strip was only 0.53 useful. A
restarted sensor now sends [no spare frames for an hour](calling-for-the-time.md).

## The simulator

No check found a way for truth, a free message or free listening to reach a node or the engine. In each
recount, no reception was unlisted, collided, unpaid, unlogged, two at once, or to or from a node that was
off. A witness pays for its windows, and its repeats pass the same allowance as any frame. Four things
favour the system a little:

- A replay's engine computes in no time, so a wait leaves out its work.
- A query is saved with its `until_round`, so the engine can end a lease without a message.
- A base has true time as soon as its power returns.
- A `restart` fault never spoils a base's disk, whatever its `flash` says.
