# An independent check of every promise

The system has been checked five times, each time without having written any of its code, and starting
from the five promises, the README and docs/. The second check made its own list, and then went where
the first and [the fault test](chaos.md) had not. The third repeated it at dfefc48, and again at 5f0b8af,
which has one more fix. A fourth checker repeated the fault tests, and a fifth tried [what operators rely on](#what-operators-rely-on).
The sites come from a generator that is not ours, so they are not in the repository. Their records were
judged by a program that imports none of fieldsum.

**At 5f0b8af, promises 2 and 5 held in every run, and no query or published answer was lost or changed.
Promises 1 and 4 do not hold on a channel with a very long tail (B). The region's bound can fail where
sensors are silent (A). The fault test failed (G), and one of its failures is late data that made no revision.**
Two of its four failures were then mended. At 818d101 it passed, as did the live check; the other two remain.

## What is claimed, and how it stands

*Live* is a cluster of three members and 500 sensors in a heavy storm. Sensors die, restart and are
jammed, and ten faults kill, pause or wipe bases, workers, API servers and members, some two at once.
Every request, reply and webhook call was recorded, and held against the true readings. Counts are
those of dfefc48, and results hold at 5f0b8af too.

| claim | from | tried by | result |
| --- | --- | --- | --- |
| Bounds hold over the contributors | promise 1 | sites, draws, live | **broken on a log-normal channel** (B); held on all others |
| The region's bound holds, `ok` or `degraded` | reading-an-answer | the same | **broken where sensors are silent** (A), and by B |
| No reading is counted twice | promise 2 | every sum of every site, and of the live record | held |
| Queries and answers survive, and never change | promise 3 | live; crashes and cuts of over a day | held |
| A shortfall is marked within two rounds | promise 4 | sites, draws, live | **broken in one draw** (B) |
| Late data makes a revision; a cancelled query ends as stated; service resumes in 15 s | promise 3, api, operations | the fault test | held at dfefc48; **broken at 5f0b8af** (G); held at 818d101, though only partly mended |
| No sensor sends over three times the median | promise 5 | the same; 49 sites aimed at it, with rounds of 60 to 3,600 s; the swarm | held, with no slack |
| Totals, quantiles, extremes and `>=` are within their bounds | language | live, 2,440 bounds | held |
| Basins, elevations and polygons with holes have the stated members | language | live | held |
| `AT` and `BETWEEN` are within their bounds | language | live, 619 bounds | held |
| A gauge's chance is honest, and one not named has under 1% | reading-an-answer | live, 13,292 chances | held; the middling ones are a little timid |
| The field is within its 95% bound | console | live | held, in 99% |
| A revision has more contributors, or a better status | engine | live, 341 revisions | held |
| `FOR` and `EVERY` give just their rounds | language | live | held |
| Alerts follow their rule, in order, at least once, signed | alerts | live, with the webhook down for two faults; limits were judged again from the feed | held |
| No redirect is followed, and no secret is shown or logged | alerts | live | held |
| An export holds published revisions | api | live, 313 CSV files; without faults, one each of NetCDF, GeoJSON and PI-XML | held |
| `fieldsum watch` never gives up, skips or repeats | api | live | held |
| Roles, an `id` every three seconds, and no 5xx but 503 | api | live; 64 hostile bodies on three routes | held |
| Every saved query can be read and cancelled | api | odd names, channels and folders | held; once broken (F) |
| A backup runs live, and a restore keeps queries, answers and cursors | operations | live | held |
| Answers are right after a restore | operations | a restore while the sensors run on | held, 0 of 486 missed; once broken (D) |
| `up` stops all its roles, even on `kill -9`, and resumes with no gap | operations | live | held |
| `site check` forecasts what will be heard, and names bottlenecks | your-own-site | sites, in the second check only | false twice (E); the network was mended |
| Only the simulator knows the truth, and nothing is free | simulator | review, and a recount | held |
| A record is the same bytes with any `--cores` | simulator | a site with 40 faults, on one core and two | held |
| `EXPLAIN` saves nothing, `GROUP BY` saves all or none, and no name is used twice | api | a running site, without faults | held |
| Every route needs a token; a large body gets 413, and a flood of writes 429 with `Retry-After` | api | the same; 27 routes | held |
| Everything listens on loopback by default | operations | the same, with one member | held |

The third check found the list incomplete, and added the last four rows. Cursors, repeated saves, stale
reads and bad disks are the fault test's. Power loss, a member's full disk and wrong clocks were tried
[on real machines](machines-that-fail.md).

### What operators rely on

A fifth checker tried what was left, on running sites of 100 to 500 sensors, mostly under clients that
save, read and follow the feed. It began at 535a647, and repeated all 211 tests at eeebb34, after the fixes.

| claim | tried by | at first | at eeebb34 |
| --- | --- | --- | --- |
| The steps for several machines; HTTPS | seven hosts on loopback, each with only its listed secrets, not as root | held | held |
| The units | `systemd-analyze verify`; their commands in a hand-made copy of their sandbox | no step made the backup's folder; backups were readable by all | held |
| A member is replaced at a new address | twice, once with a second member waiting; the old one came back | held | held |
| A damaged member is noticed and mended | one bit in its raw sums; spoilt checksums and one bit in its answers | **unnoticed: a past round gave 4 of its 144 readings** | held |
| A damaged store of one stops and says so | 11 kinds of damage | **with its checksums spoilt too, 73 of 147 answers were lost and published anew**; a spoilt `meta.inf` went unexplained | held; for `meta.inf` it runs, serves nothing and names the cure |
| A store of one survives a full disk; a bad backup is refused; one member is restored into three | a small disk; three spoilt backups | held (the first two were first tried at 58e9367) | held |
| A base's full or damaged disk costs only coverage | a small disk; flipped bits in a backlog; a ruined journal | held | held |
| Retention ends sums and fields, and nothing else | 50 s and 20 s, with kills, a wipe and longer stops | held, but a refusal said that no sensor had been heard | held |
| Each limit of the API | 5,100 subscribers, 200 computations; `requests`, `reads_per_s` and `export_values` set low | held; unfinished requests were kept for ever | **one failed**, see below |
| A slow subscriber delays no one and misses nothing; a stuck one is dropped | 60 stuck and two slow | stuck ones kept their sockets, and a slow one was given up on | **one failed**, see below |
| Admission's verdicts, each weighed with all before it | 64 saves on two servers, with 0.35 years to spare, under kills | held | held |
| The console shows what was published, and when it is cut off | Chromium, through five outages; 156 rows held against the API | a silent server looked live for 40 s | held |
| Slow webhooks hold up no other; a key is known after a restart; a site's mistakes are placed | 41 that hang or drip; four mistakes | held | held |
| The tutorial, the language and the guide to a site work as written | every block, on the demo | the guide's sample report was stale | the same; mended at 9dfa0e7 |
| A compiled simulator gives the same record | four worlds | held | held |

**Two tests failed in the repeat,** with four clusters sharing four cores. Beside stuck subscribers, a fast one's
p99 rose from 0.44 to 1.64 s; and of 136 computations too many, only 45 were refused within 3 s. Nothing was
changed for them. In the first run, and in one more on its own at 9dfa0e7, the p99 stayed within 0.2 s and all 136
were refused. Want of CPU is the likely cause, but was not shown to be.

The test of `meta.inf` was changed to follow the cure; another reader found it too lax, and it passed with that
reader's additions. Five mistakes in the checker's own scripts, such as a level judged as a moisture, were mended.

**Not checked:** the units under systemd itself, which this machine does not run; the limits of 1,008 answers
and 2,500 area-rounds to a question; a base's 0.3 MB a day; and the README's measured figures.

## The sites

127 sites of 5 to 800 sensors, and 227 random draws that mix their traits.

- **Shapes:** a chain, one or two ways into a base, 400 sensors in earshot of it, twelve bases, most out of reach.
- **Links:** a wide grey zone, lopsided, half unsurveyed, surveyed but absent, fades of 50 ms, 60% loss.
- **Radios:** rounds of 30 to 3,600 s, frames of 20 to 1,500 bytes and up to 2 s, 64 frequencies, 500 ppm.
- **Channels:** 34 at once, on or off, log-normal, carried by one sensor or by none, dear to sample.
- **Queries:** confidence 50 to 99.9%, coverage 0 and 100%, 40 thresholds, a new count in each of 215 rounds.
- **Weather:** white noise, both rails, spikes, a shuffle, a cloudburst or a tide on dead ground, a dyke breach.
- **Faults:** at time zero, for over a day, a deaf base, a crash in mid-move, and 40 of any kind at once.

| commit | what | seed | runs | died | broke a bound | broke another promise |
| --- | --- | --- | --- | --- | --- | --- |
| 9e80b6e | sites | 1 | 109 | 2 | 4 | 0 |
| 9e80b6e | sites | 2 | 109 | 2 | 3 | 0 |
| 9e80b6e, 342700f | draws | 1 | 227 | 0 | 8 | 0 |
| 8846620 | sites | 1 | 127 | 0; two are refused at the start | 4 | 0 |
| 8846620 | the eight draws that had failed | 1 | 8 | 0 | 6 | 0 |
| f6c453e | draws | 2 | 45 | 0 | 1 | 0 |
| **dfefc48** | sites, the first check's 112 included | 3 | 239 | 0; three are refused at the start, rightly | 4 | 0 |
| **dfefc48** | draws | 3 | 150 | 0 | 4 | 0 |
| **dfefc48** | 107 more draws, all with a log-normal channel | 3 | 107 | 0 | 14 | 1, the fourth |
| **dfefc48** | new sites aimed at the fifth promise | 3 | 31 | 0 | 0 | 0 |
| 9e80b6e | the same 150 draws, to compare | 3 | 150 | 1 | 3 | 3, the fifth |
| **5f0b8af** | the same sites | 3 | 239 | 0; the same three are refused | the same 4 | 0 |
| **5f0b8af** | the same draws, three of which the fix was made on | 3 | 150 | 0 | 1 | 0 |
| **5f0b8af** | the same 107 | 3 | 107 | 0 | 13 | 1, the fourth |
| **5f0b8af** | new draws, all with a log-normal channel | 6 | 117 | 0 | 13 | 0 |

The live check passed all 34 of its tests at 9e80b6e, 8846620, f6c453e and dfefc48. At dfefc48 these also
passed: the 13 tests of odd names and requests, a stray datagram, both restores under running sensors,
[the fault test](chaos.md) (run I), and `python -m tests.node.swarm 20001 22000`. No draw was dropped, no
check was changed, and no failure was run again. The first check had already used seed 3 for 106 of the sites.
At 5f0b8af the live check, the odd requests, the datagram, the restores and the recount passed again, and
the fault test failed (run J). The swarm and the 31 sites were not repeated, as the fix touches only bounds.

The 31 new sites have perfect links, so that the median is least, and a jammed district that spends all it
may. To that they add restarts of the spent, a lost base, restarts every 20 to 1,300 s, or a time that is
never found again. The busiest sensor reached exactly three times the median on six of them, and on 26 of
the 389 sites and draws. The median is of the sensors that had power for the whole hour.

## Findings

**A. Sensors that are long silent are trusted too much.** Each case breaks the region's bound alone.

| world | what was seen at 9e80b6e |
| --- | --- |
| a plain storm, the usual faults, 30% restart | one basin, with 68 of 82 heard, was out of bound in 12 of 45 `ok` answers, by a little |
| 30% die in one patch, then a heavy storm | a mean level missed in all 16 rounds: its error grew to 0.23, and its bound to 0.13 |
| a breach spreads, and kills most that it wets | 92.7% held; the map was `ok` while 10.5 wrong, with a bound of 2.9 |
| a cloudburst on a dead patch | 70% held; a box 60% silent stayed `ok` for 25 rounds, 3.1 wrong with a bound of 0.8 |
| a tide on a dead patch | degraded answers held in 54% |
| a quarter of probes fail, and half are unheard | counts ran 6 to 13 high, as if every unheard probe worked |
| only the dead are soaked | 80% held. Nothing heard gives a sign; this limit is in docs/why-the-bounds-hold.md |

**Partly mended** since: see [the long silent](the-long-silent.md). The dead patches in a storm and under a
tide now hold. These do not, on seed 3:

| world | region's bound held, at 9e80b6e | at dfefc48 |
| --- | --- | --- |
| only the dead are soaked | 67% of `ok` answers, 30% of degraded | 66%, 33% |
| a cloudburst on a dead patch | 79%, 32% | 79%, 28% |
| a breach | 77% of `ok` in the worst two hours; 69% of degraded | `ok` answers hold; 85% of degraded |
| the highest gauges drown; a box of 12, with one to three unheard | passed, with 4 misses | **new:** 57% of its `ok` answers; about 0.6 wrong, with a bound of 0.5 and 1.5 asked |
| a draw of 60 sensors, whose readings jump while a few are unheard | passed | **new:** 61% of `ok` in the worst two hours; a map 2.0 wrong, with a bound of 0.14 |

**B. A log-normal channel, such as a river's flow, breaks the contributors' bound too.** A box that
cuts a zone with one huge reading held in 71% of rounds in one draw, and 67% in another. Both
draws held at 57f9def, but that was luck. **It seems to have grown since, and is not mended.** Three of the
21 such draws failed at dfefc48, so 107 more were drawn, and all 128 were run at four commits.

| draws, of 128, in which | 9e80b6e | 8846620 | dfefc48 | 5f0b8af |
| --- | --- | --- | --- | --- |
| the contributors' bound failed, mostly for one query | 5 | 11 | 15 | **11** |
| either bound failed | 15 | 22 | 17 | 13 |
| the fourth promise failed | 0 | 1 | 1 | **1** |

Twelve draws fail the first row at dfefc48 and not at 9e80b6e, and two the other way round. The rise was
not traced to a commit. Over a whole run, at least 95.9% of answers were still within their bound. But one
box's `ok` answers held in 9%, each about 40 wrong with a bound of 37, and a count was 34 high with a
bound of 24. In the draw that broke the fourth promise, a box asked for to within 60 stayed `ok` for three
rounds running while it was wrong by more than that.

[The fix](a-long-tail.md) in 5f0b8af mends the three draws that it was made on, and **does little for others**:
of the 107, the contributors' bound fails in 11 where it failed in 12. On a new seed it fails in 9 of 117.
Eight of those 20 are a count, which the fix does not touch, and the worst held in 22%. In one of four failing
draws that we probed, the channel was hardly ever recognised as lopsided. Over a whole run, at least 97.2% held.

**C. One wrong time at a base silenced its area for good.** The modem's port took datagrams from
anyone. One that named round 1,000 made the base close that round, after which the engine closed every
round at its start, empty, even after restarts. Datagrams are now signed (7d71ca3), and such a closing
is not believed (228d186). The check was repeated and passes, but now meets only the first defence.

**D. After a restore, a count was out of its bound in 14 of 20 rounds.** The sensors held a recipe that
the backup had never seen, the engine gave its version to a new one, and the old tallies were read as
the new. A restore that also stops the simulated field hides this, as its sensors are reinstalled.
A lease is now numbered by its round (b4be736), and in the same test none of 197 answers missed.

**E. Some sites collapsed with no fault at all**, while `site check` forecast 97% heard. Useful answers:

| site | 9e80b6e | 8846620 | cause |
| --- | --- | --- | --- |
| 800 sensors behind two relays | 0.12 | 0.79 | frames overflowed, and whole sections were dropped |
| 400 behind one | 0.39 | 0.91 | the same |
| 400 in earshot of their base | 0.73, and no counts | 0.98 | their slots were crowded together |
| a base that lives but hears nothing | 0.21 | 0.73 | no refuge was ordered (this one is a fault) |

**F. Smaller things, all mended.** The store never started in a folder with an accent in its name. A
frame of under 32 bytes ended a run midway, and is now refused at the start. A first query with `/` in
its name could be neither read nor cancelled, nor the field of such a channel read. One with no
members stopped `up` without being named.

**G. The fault test failed at 5f0b8af,** in four places, having passed at dfefc48. The fix between them touches
only bounds, so these are probably rare and older. [Run J](chaos.md#run-j) has them. Two were mended at once, and the rest later.
A fourth checker, who wrote none of the system, then ran these once each. The sites and draws were not repeated.

| commit | what | seed | result |
| --- | --- | --- | --- |
| 818d101 | the fault test, 56 faults (run K) | 1, 2 | passed all 18 checks; the worst delay after a single failure was 9.0 s |
| 818d101 | the live check, 10 faults | 3 | passed all 34 tests; 2,868 bounds held, and 0.76 of answers were useful |

No test became less strict: three were added, and no line of any other, or of `chaos/`, was changed. The tests
of the two fixes fail on the source of 5f0b8af, and pass at 818d101. That is better evidence than run K, as
run I passed with both bugs present, and the machine was quieter than in run J. Reading the change left three
doubts, none of which was reproduced:

- Nothing fences a cancellation against an answer. Besides one refused with 503, one whose write stalls for
  about a round and then succeeds could also end a query before a round that was already answered.
- Every closing now waits for a quorum on the queries' stream, so a slow election there delays answers.
- Solving a round again still marks all late sums as counted, even for a query that gained under 5% and is not
  revised. Two gains of 3%, with a solving between them, make no revision.

All three have since been mended: the first two by [a fence](fencing-a-cancellation.md), and the third
[by counting for each query](which-late-data-is-worth-a-revision.md#gains-that-were-lost).

**Still poor, though no promise is broken,** at 8846620:

| site | useful | counts | why |
| --- | --- | --- | --- |
| three of five bases lost in turn | 0.34 | 0.11 | their areas were not heard again; each has only one refuge |
| 42 counts, each over its own threshold | 0.39 | 0.28 | not traced |
| a third of the links weak one way | 0.78 | 0.00 | about 75% are heard |
| a few surveyed long links do not exist | 0.80 | 0.11 | repair takes hours |
| 40 faults in four hours | 0.27 | 0.17 | not traced |

At dfefc48, on seed 3, the five are 0.38, 0.37, 0.95, 0.42 and 0.19 to 0.84 useful. So links that are weak
one way are mended. **Links that do not exist are worse:** that same site is 0.68 useful at 9e80b6e. So is
one on which 40% die at once, at 0.25 against 0.37. Each is one run. The 149 draws that ran at both commits
average 0.63, against 0.61. The six sites of 6,000 sensors are 0.55 to 0.96 useful, and their counts 0.20 to 0.90.

With the usual faults, 64 frequencies or a 19 mA receiver bring the first battery to 0.6 years, against
2.5 on the usual radio. These are projected from eight hours. On eight sites with perfect
links, the busiest sensor sends exactly three times the median, so the fifth promise has no slack there.

**The simulator** was read again, with the changes made for speed. On four sites, 79,403 receptions
were recounted against 59,045 transmissions. None was unlisted, collided, unpaid, unlogged, two at
once, or to or from a node that was off. The first check's three small favours remain. There is one more:
a `restart` fault never spoils a base's disk, whatever its `flash` says.
Nothing in it became kinder between 8846620 and dfefc48. A replay now hands the planner every query, but
the planner leaves out those that start later. The recount was clean again, with 79,436 receptions and
56,432 transmissions.

## The first check

Its figures are those of the commits that it names.

### The claims, and how each stood

| claim | how it was tried | result |
| --- | --- | --- |
| 1. Answers are within their bounds as often as stated | every site below: overall, by aggregate, by query, by two hours | broken once (finding 1); fixed |
| 2. No reading is counted twice | every believed sum held against the true readings | never broken; one site had shifted sums (finding 2); fixed |
| 3. Published answers survive and never change | engine crashes from round 0 to the last, cut backhauls, both bases out | never broken |
| 4. Shortfalls are marked within two rounds | floods that kill the high readers, jumps, flat then wild weather, empty regions | never broken |
| 5. No sensor sends over three times the median | restarts in loops, blackouts, false surveys, perfect links, odd rounds | broken four ways (findings 3 to 6); the last was mended later |
| Only the simulator knows the truth, and nothing is free | review, and a recount | holds, with the notes below |
| A sensor fits in 32 KB | each kit's keys and tables, at an estimated packed size | 3 KB; 7 KB with 300 sensors in earshot. Working memory was not measured |
| Replayed frames are dropped | an old notice played to a restarted sensor | false (finding 7); now recovers |
| A stolen sensor speaks only for its neighbourhood | a leaf that forges another branch | false (finding 8); **the claim was withdrawn** |

### The sites

106 sites of 24 to 1,500 sensors and 36 to 96 rounds, and six of 6,000 sensors. They came from a
generator that is not ours, so they are not in the repository, and were judged from their records by
a program that imports none of fieldsum.

- **Shapes:** strips, a ring, a neck, a corner, islands, one to five bases, sparse, dense, all in earshot.
- **Channels:** other units, coarse and fine steps, huge ranges, one channel or four, half pure relays.
- **Radios:** rounds of 60 to 7,200 s, one frequency, 32-byte frames, 0 and 100 ppm, slow and fast,
  0 to 45% loss, long fades, surveys too gloomy, too rosy and out of date.
- **Queries:** `every` up to 6, confidence 0.9 and 0.99, regional counts, several maps, tight errors,
  tiny and empty regions, 300 at once, counts and maps saved mid-run.
- **Faults:** blackouts, restart loops, 40% dead, jamming, flapping bases, long cuts and crashes.
- **Weather:** deluges, radar, jumps, heavy-tailed noise, a constant field, probes that fail.

| commit | seed | sites | crashed | broke a promise |
| --- | --- | --- | --- | --- |
| 182fe21 | 1 | 106 | 0 | 8 |
| 185974c | 2 | 106 | 0 | 6 |
| e5f0d55 | 3 | 106 | 0 | 3, all finding 6 |
| 6c500bf | 4 | 106 | 0 | the same 3 |
| ce10479 | 5 | 112, the six large ones included | 0 | the same 3 |

### Findings

1. **A fine map saved mid-run was within its bound in 67% of rounds.** Its cuts repeat every round,
   and were counted as fresh checks of the model. Fixed in recovery.
2. **A channel whose `min` is not a multiple of its `step` gave wrong sums**, each reading shifted by
   the remainder. `min` is now lowered to a multiple.
3. **The allowance trusted the survey.** With links of 0.95 surveyed as 0.71, the median fell and the
   busiest sensor reached 3.33 times it. The allowance is now three times the routine frames.
4. **Every restart granted fresh frames.** Relays that restart every second round on perfect links
   reached 3.83.
5. **The first fix for 4 kept a network from waking after a blackout.** See the next section.
6. **The median was zero while over half of the living sensors were silent.** A sensor that had lost
   the time sent nothing until it found it, and rounds over an hour did the same with no fault at all.
   Lost sensors now [call for the time](calling-for-the-time.md), and such rounds are refused.
7. **One recorded notice put a restarted sensor on a false time for good.** It now searches again
   unless a second frame agrees within 32 rounds. Sensors fooled together could still confirm each
   other; that was not tried.
8. **Not fixed: a stolen sensor can forge its whole area.** A leaf nine hops out sent the sums of
   another branch of 15 sensors, and was believed in 3 of 8 rounds. Relays cannot check what they
   add. The documents claimed less harm, and now say this.
9. **Some sensors had no landmark**, 1% on most sites and 13% on a sparse one, because they chose
   their own frequency even with no neighbour on it. After a long outage such a sensor can miss its
   parent's rare calls for many hours. Found while testing 7; fixed.
10. **Rounding followed a channel's range, not what was asked.** Useful means, before and after
    capping the unit by `max_error`, then by 16 steps as well: 0.21, 0.87 and 1.00 on a very wide
    range (0.3 years of battery dearer); 0.51, 0.85 and 0.85 with errors six times tighter.

### What a restarted sensor may send

Six restart sites on two seeds. "Useful" is for a strip of 800 sensors that all restart at once.

| spare frames in the hour after a restart | runs that keep promise 5 | useful |
| --- | --- | --- |
| 1.4 | 7 of 12 | 0.08, 0.45 |
| 1.4, but all if no neighbour was heard | 4 of 12 | 0.08, 0.45 |
| 1.4, or 5 if no neighbour was heard; a refill for retries only (0a850a7) | 9 of 12 | 0.43, 0.90 |
| 1.4, and all the rest regained over the hour | 11 of 12 | 0.87, 0.93 |
| **1.4, and 0.7 of the rest regained over the hour** | 12 of 12 | 0.89, 0.94 |

My guess was that woken sensors needed more frames, and the second row shows that it was wrong.
They seem to need them later, when their children's sweep has come round to the right frequency.
The last row was chosen on these runs. On a fresh seed it kept the promise on all six sites, but the
strip was only 0.53 useful. It is no proof: a sensor that spends all its frames and then restarts can
still overshoot where links are perfect.

### The simulator

No way was found for truth, a free message or free listening to reach a node or the engine. On two
sites, one with a single frequency, all 70,221 receptions were recounted against all 49,483
transmissions. None came over an unlisted link, through a collision, or to a node that was sending;
every transmission was logged, and every sensor paid for at least the air time that it heard.

Three things favour the system a little:

- A replay's engine computes in no time, so a wait leaves out its work.
- A query is saved with its `until_round`, so the engine can end a lease without a message.
- A base has true time as soon as its power returns.

### Poor, though no promise is broken

Seed 3, at e5f0d55. Counts suffer first, as they ask for 90% coverage.

| site | useful | counts | why |
| --- | --- | --- | --- |
| a strip 1.3 km wide, with its base at one end | 0.64 | 0.14 | some 80 hops; whole subtrees come and go |
| fades of 30 s, and of 15 minutes | 0.83, 0.79 | 0.42, 0.00 | retries end inside the fade |
| 40% of the field at half delivery, the rest perfect, with faults | 0.78 | 0.06 | not traced |
| 120 s rounds, with faults | 0.70 | 0.31 | not traced |
| 40% of the sensors die at once | 0.39 | 0.23 | counts cannot reach their coverage; on seed 1 repairs took 20 rounds |
| the 21 sensors nearest a base die | 0.88 (0.62 on seed 1) | 0.71 | the base still reports, so no refuge is ordered |
| 32-byte frames | 0.92 | 0.62 | room for one tally |
| errors six times tighter | 0.87 | 0.48 | a count to ±1 allows few unheard gauges |

The six sites of 6,000 sensors ran for 72 rounds at 0056fbb. They are worse than their small cousins,
and **repair in deep trees is the system's weakest part**. Only the blackout broke a promise.

| site | useful | counts | maps | what happened |
| --- | --- | --- | --- | --- |
| five bases, four channels, half relays, 900 s, scattered faults | 0.94 | 0.51 | 0.88 | |
| 30% loss, 300 s, scattered faults | 0.85 | 0.57 | 0.40 | 71 to 95% heard |
| fine maps, counts and small boxes saved mid-run; jumps | 0.84 | 0.76 | 0.63 | |
| all restart at once | 0.82 | 0.30 | 0.18 | 68% heard after 7 rounds, 90% after 30 |
| a strip 5 km wide and 70 hops deep, scattered faults | 0.73 | 0.10 | 0.22 | heard sinks from 88% to 62%, and does not heal |
| 30% restart, a base is out for 15 rounds, the flood kills gauges | 0.61 | 0.29 | 0.25 | five rounds after the base returns 17% are heard, and 16 rounds later 51% |

A restart can cost 500 to 750 s of listening, and a blackout 2,500 s, against 35 s for ten ordinary
hours. Projected from such a short run, the first battery lasts 2 to 4 years with scattered restarts
and under one after a blackout. That is days of a battery's life for each event, not years.
