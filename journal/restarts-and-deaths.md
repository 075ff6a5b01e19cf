# Restarts, deaths and short outages of a base

## The problem

Sites with many faults lost 4 to 8 points more than quiet ones, and the repairs spoilt the tree's balance for hours. So we
ran each fault alone, in a storm, on four sites with a good tree. A figure below is the sum over the following rounds of
the per cent not heard, less the same with no fault. So 10 is a tenth of the readings for one round. Each is one run, and
runs of nearly the same code differ by about 7.

| fault | before | after | what was lost before |
| --- | --- | --- | --- |
| 2% restart, with their flash | 59 | 17 | The relay asked for any parent, and its children left it. |
| 2% restart, with blank flash | 59 | 33, or 50 on an older tree | The same. |
| 2% die | 39 | 31 to 36 | Four rounds to be sure, and then half of the join requests failed. |
| a base is off for 1,500 s | 251, and 376 moves | 157, and 38 moves | Its tree was given up just as it came back. The outage itself is 150. |

## What was chosen

**A restarted sensor resumes its place.** Flash keeps its parent, slot, frequency, children, helpers, wards and good
neighbours, and is written when a link or the load changes. With blank flash it takes the installed place. Either is only a
hint, and enters by the same code as the first tree.

**Its tokens come back faster:** 23 an hour, not 16. The bucket is shallower by as many, so the cap is the same.

**A silent base keeps its tree for five rounds.** Meanwhile a root moves only to a neighbour that has heard that base since.
Three rounds would be too few: a base that is off for 25 minutes misses three, and may miss the join requests of the fourth.

**An orphan leaves after six missed frames ([now nine](balancing-the-tree.md#a-second-look)), and asks up to four neighbours in a round,** in the order of their cells. Of
1,364 such requests, 44% were accepted, 24% were lost, 16% collided with a sibling's, 7% lost their answer, 5% missed
for the clocks and 3% found no room. With four, about 80% of orphans have a parent in the first round of asking.

| option | 2% die | moves with no fault, in 8 rounds |
| --- | --- | --- |
| leave after 8 frames, two requests | 38 | 28 |
| after 6 | 35 | 35 |
| after 4 | 41 | 139 |

Asking in the order of time takes the worse routes too. On four larger sites, any of the best four cost 47. Those within
5% of the best for each missed frame cost 38, and within 2%, 43.

**A parent's beacon or update is proof of life.** That took the moves in 30 quiet rounds from 306 to 250.

**A parent that has forgotten its place is left like a dead one.** Its "no route" used to detach its whole subtree.

**A search listens throughout its sixth hour too.** In seed 170 of the swarm a new unit heard nobody in its first hour, while
links were still failing, and then took a day. A week of searching still costs under 1% of the battery.

## Half of all sensors restart

Heard, on four sites whose tree had moved for eight hours:

| flash | after one hour | after three |
| --- | --- | --- |
| stale | 86% | 99% |
| blank, with no place (a separate run) | 20% | 76% |
| blank, with the installed place | 50% | 88% |
| and reserves scaled to the few tokens, so that it can send updates: kept | 52% | 91% |

The installed place is worth less as a tree ages, and nothing on a site with no survey. Where only 2% restart, it and the
scaled reserves made no difference that we could tell from chance.

## What failed

- **Adopting a sensor whose beacon names this one as its parent.** No gain, even when half restart (732 against 736).
- **Resuming as probing,** so that the parent is asked at once. No gain.
- **A high price for a parent that pushes the subtree to earlier slots.** Fewer wrong slots, heavier branches, no gain.
- **A standby parent after two unanswered requests for an ack** is the row "after 4" above, in effect. One frame in five is lost
  on a good link, so two rounds cannot tell a dead parent from bad luck. We did not build the standby.

## Wrong guesses

- **That a base is silent if it does not acknowledge.** A root with a one-way link heard its base, was not heard, and waited
  for ever. The swarm found it, in seeds 378 and 388.
- **That a detached sensor's listening was what emptied the first battery** on one site. It spent about 19 mC a round. The rest
  was three data phases of listening for solicitations, at 2,300 mC each, after it had lost its clock and found it again.
  Now it does that only after a restart, or if most of its neighbours are silent.

## What is not solved

- A death costs its subtree three rounds, and the orphan may join a branch that is already heavy.
- Beacons are on the rendezvous frequency in only every second round, so half of all restarts cost a second round.
- A sensor with no clock and one neighbour can still miss it in both eager hours, and then stay lost for days.
- Seed 278 hears 54%. Its frames hold 32 bytes, and the relays of its one branch of 29 run out of messages.
