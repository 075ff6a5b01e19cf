# Choosing the second design

The first design is planned once and never learns, and [fails](second-baseline.md) when links or
temperatures change. We wanted the simplest network that hears 96% of the delta in any plausible
world, and then the longest lived: 10 years, at no more than 11 messages a sensor-hour.

**The order of events matters.** Design D was chosen by reasoning, and was built while these models
were being written. They test that choice; they did not make it. Model D also had the real node to
copy from, and its rivals had only published descriptions.

**They mostly bear it out.** Of the designs that hear 96%, none outlives D and its variants by more
than the noise. But a central manager does nearly as well, several carriers do far better in long
fades, D repeats itself more often than it needs to, and no design meets all three targets.

The models were deleted with that design. They run at commit `66d9e9d`:

    python -m benchmarks.designs STORM STORM+long-fades STORM+restarts [--variants] [--jobs 4]

## The difficulty

A hop loses a fifth of its frames, and a reading crosses 11 hops. To hear 96%, a hop may lose under
0.4%, so it must retransmit, and that takes a varying number of messages. The fifth promise limits a
sensor to three times the median, which it cannot know. It can count only on what most sensors send
whatever happens. With one message a round that is 6 an hour, so the cap is 18. A relay with two
children needs about 12, but in bursts, and whenever it runs out a whole subtree is lost.

## The designs

| | after | parents | when a frame is lost |
| --- | --- | --- | --- |
| A | SmartMesh IP | a manager replans each hour from link reports, and sends orders down | as D |
| B | Dozer, CTP | each sensor picks by ETX, with hysteresis, and prefers few children | no ACK comes, so it is sent again |
| C | ExOR, ORW | four carriers in the sensor's own lane of about 300 | another carrier has it; only a base asks again |
| D | CTP and RPL, on Orchestra's hashed schedule | each sensor picks by marginal cost in battery | the parent sends a NACK, and neighbours that overheard may answer too. Light sensors send twice unasked |

D-single never sends twice. D-third and D-sixth do in one round of three, or of six, and keep their
helpers for heavy links. A has D's link layer because with NACKs alone it hears 70%.

All of them **learn links** by listening to a few neighbours' scheduled messages each round, which
costs a tenth as much as sending. All **find the time** from any neighbour's message. The rest:

| | A | B | C | D |
| --- | --- | --- | --- | --- |
| starts from nothing | joins spread from a base, one hop a round; then it replans | joins spread in waves | ranks spread from a base; a lane needs the sensor's position, or a neighbour's lane | joins spread in waves of invitations |
| keeps time | from the parent's message | from the parent's message and beacon | from each carrier in turn | from the parent's message, with a thermometer |
| takes a new sensor | it joins anywhere, reports, and may be moved | it joins the lowest ETX | it asks four carriers to listen, and needs a place in the lane's list | it joins the cheapest neighbour |
| survives a lost base | orphans rejoin by themselves; the manager must be reachable to rebalance | orphans rejoin | lanes merge into the other base's, and outgrow their frames | subtrees float, and rejoin whole or in parts |
| counts nothing twice | one parent a round, and a list of members | the same; a parent drops repeats | readings merge by union, so they cannot be summed | as A; a helper repeats the same message to the same parent |
| keeps the fifth promise | cap of 36, as most send twice | cap of 48, which **assumes** a median of 16 | cap of 18 | cap of 36; 18 for D-single, 24 for D-third, 21 for D-sixth |
| busiest over median, worst of seven worlds | 2.38 | 2.71 | 2.83 | 2.38; 2.56 in the variants |
| a sensor's states | 5, and a manager | 4 | 3 | 4 |
| tuned constants in the model, about | 34 | 22 | 22 | 29 |

The states of A, B and C are what we think a real node would need. The real D names nearly 100
constants, so expect any of them to treble.

## Results

Seed 1 of the reference workloads, whole. Long fades (90 s, a seventh of the time) and restarts (half
the sensors at once, losing their clocks) are laid over `storm`. `season` has 1,500 sensors, and the
others 6,000.

Heard, in per cent. Pinned is in brackets where it is less, because sums outgrew a frame:

| | `storm` | `stale` | `season` | `river` | `flood` | long fades | restarts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 97.9 | 96.6 (96.5) | 97.2 | 97.7 | 84.8 (65.3) | 70.4 (70.0) | 96.5 |
| B | 86.3 (72.9) | 87.5 (74.4) | 91.2 | 86.9 (61.4) | 76.8 (46.2) | 34.3 (33.0) | 85.9 (73.8) |
| C | 86.2 | 79.6 | 96.2 | 86.5 | 60.8 | 86.9 | 84.7 |
| D | 98.1 | 98.0 | 97.6 | 98.1 | 89.9 (63.8) | 71.4 | 96.6 |
| D-single | 88.8 | 83.1 (83.0) | 85.9 | 87.9 | 73.5 (57.5) | 53.2 | 85.9 |
| D-third | 98.3 | 97.1 | 96.9 | 98.3 | 87.1 (66.9) | 71.7 (71.6) | 95.5 |
| D-sixth | 97.3 | 95.4 | 95.9 | 97.3 (97.0) | 84.2 (67.1) | 70.2 (69.9) | 94.7 |

Years until the first battery dies / messages a sensor-hour:

| | `storm` | `stale` | `season` | `river` | `flood` | long fades | restarts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 7.7 / 13.0 | 7.6 / 13.5 | 10.1 / 13.2 | 8.5 / 13.0 | 6.7 / 13.7 | 7.4 / 14.3 | 4.2 / 13.0 |
| B | 4.0 / 23.5 | 4.2 / 23.4 | 6.0 / 23.3 | 3.8 / 23.4 | 4.5 / 23.7 | 4.5 / 24.1 | 3.4 / 23.4 |
| C | 4.0 / 6.7 | 4.5 / 7.3 | 5.1 / 6.7 | 3.5 / 6.8 | 3.6 / 6.9 | 3.9 / 6.7 | 3.5 / 6.7 |
| D | 8.0 / 12.9 | 8.5 / 13.4 | 10.5 / 13.1 | 8.5 / 12.9 | 6.7 / 13.7 | 7.8 / 14.2 | 4.3 / 13.0 |
| D-single | 8.8 / 10.2 | 8.7 / 10.5 | 10.4 / 10.3 | 8.9 / 10.2 | 7.1 / 10.5 | 8.6 / 10.5 | 4.0 / 10.2 |
| D-third | 8.3 / 11.1 | 8.5 / 11.7 | 10.4 / 11.4 | 8.9 / 11.2 | 7.5 / 11.7 | 8.3 / 12.0 | 4.7 / 11.2 |
| D-sixth | 8.9 / 10.8 | 8.3 / 11.2 | 10.3 / 10.9 | 9.1 / 10.8 | 7.1 / 11.2 | 8.0 / 11.1 | 4.6 / 10.8 |

Over three seeds of the model on `storm`, D heard 98.0 to 98.2% and lasted 8.0 to 9.5 years, and A
7.7 to 9.0. **A difference of under a year and a half is noise.** The years under restarts count one
search for the time as if it came daily. With no survey (`unsurveyed`), A hears 98.9%, B 91.9%, C
97.0% and D 99.1%.

Variants, on `storm`:

| variant | what differs | heard | pinned | years | messages |
| --- | --- | --- | --- | --- | --- |
| A-plain | no copies or helpers; cap 18 | 70.3 | 70.3 | 9.0 | 10.0 |
| B-safe-cap | the cap of 36 that its beacons guarantee | 53.5 | 45.9 | 5.0 | 22.9 |
| B-balanced | D's choice of parent | 96.6 | 96.6 | 6.0 | 23.1 |
| C-twice | light frames sent twice | 91.3 | 91.3 | 3.4 | 11.8 |
| C-ideal | priced as if overlapping sums could be added | 95.1 | 95.1 | 6.0 | 6.3 |
| D-etx | B's choice of parent | 98.0 | 87.8 | 6.0 | 13.3 |
| D-unhelped | no helpers (27% in long fades) | 95.6 | 95.6 | 7.7 | 12.9 |
| D-heavy-help | busier sensors help, but only heavy links (76% in long fades) | 98.7 | 98.7 | 8.8 | 12.9 |
| D-all-help | any sensor helps (77% in long fades) | 99.4 | 99.4 | 8.1 | 13.0 |
| D-half | as D-third, with a copy every other round; cap 27 | 98.6 | 98.6 | 8.5 | 11.6 |
| D-single-cap-27 | no copies, and a cap that **nothing guarantees** | 98.2 | 98.2 | 8.8 | 10.3 |
| D-single-best | cap 18; helpers answer first, and a child carries its siblings' messages | 95.7 | 95.7 | 8.7 | 9.8 |

## What we learnt

- **ACKs cost too much.** Even on a balanced tree they take 23 messages an hour and leave 6 years.
- **ETX gathers load.** Its heaviest relays outgrow a frame, and die two or three years sooner.
- **Our manager bought nothing.** It ties with local choice in settled worlds, and needs local repair
  as well. It trails on `stale` and `flood`, perhaps because we assumed that its joins spread one hop
  a round. It minimises D's own cost, and a cleverer one might do better.
- **Several carriers cannot add.** A lane's 300 residues and their list fill two frames at several
  sensors near the base, every round. That leaves 4 years, and the frames that the cap then refuses
  are part of what C loses. It is also not the gathering in sums that we set out to build.
- **But C ignores long fades,** in which D loses over a quarter of the delta. Helpers recover much of
  the loss, though not all. Where fades outlast a hop's retries, C hears best.
- **The copies matter less than the cap that they justify.** With no copies and a cap of 27, D hears
  as much on fewer messages. A copy is not idle: the parent listens for it, and it saves a NACK about
  one time in six. Still, how often to send it is decided by the cap, which is close to sending a
  frame to raise the median. One round in three is enough, and saves nearly two messages an hour, but
  D-third and D-sixth hold nothing back for a restart, and recover from one more slowly.
- **Nothing reaches 10 years on the delta.** Fewer than 40 sensors serve as the bases' children, and
  the busiest carry over 200 readings. More years need fewer bytes there, or more bases.
- **No design hears the 93% that we want on `flood`.** All lose about half for two hours or more
  after the base goes.

## Model D against the real node

`python -m benchmarks.network`, with the node of commit 77ae022, which was still being tuned. It
counts every powered sensor, and the models only the reachable ones.

| | heard: model, real | years | messages |
| --- | --- | --- | --- |
| `storm` | 98.1, 96.3 | 8.0, 6.4 | 12.9, 14.2 |
| `season`, its first day | 98.8, 98.6 | 4.9, 5.9 | 13.0, 13.7 |
| `long-fades` of `benchmarks.worlds` | 76.9, 80.9 | 9.3, 8.2 | 14.3, 15.4 |

An earlier node with one copy heard 85 to 89% at 11.2 messages an hour; D-single gives 88.8% at 10.2.
So the models are **about one message an hour too kind**, and D-sixth would probably not stay under 11
if it were built. On `storm` they are kind in years too: the busiest real relays send 1.7 to 2.0 frames
a round and listen for 4 to 5 mC. Our first model of D forgot that a link which has lost a message may
ask even busy neighbours for help, and heard only 53% in long fades until this check showed the gap.

What the models leave out, for every design alike:

- Clocks never drift. Each frame has a fixed guard of 10 ms, and 2% of frames collide.
- A message's size follows from its count of readings, at 1.9 bits each in sums, and sums always
  solve. Pinned is therefore heard, less any message that outgrew one frame.
- Links pass their mean over the frequencies. Interference is ignored, and a restart keeps its flash.
- Sensors know who their neighbours might be, and hear at once that their own route is lost.
- The budget counts whole rounds, and not a sliding hour. The referee has not judged these runs.

## The chosen protocol's states

From `node/routing.py`. An event with no row leaves the state as it is.

| state | meaning | event | next |
| --- | --- | --- | --- |
| SEARCHING | no clock | a frame gives the time | DETACHED |
| DETACHED | a clock, and no route | a parent with a route accepts or acknowledges it | ATTACHED |
| | | its parent has a route again, or flash names one | ATTACHED |
| | | its clock has run too long unchecked, or no second frame confirms it | SEARCHING |
| ATTACHED | sends to its parent | no sign of being heard for 3 rounds | PROBING |
| | | its parent has no route | DETACHED |
| PROBING | still sends, and asks its parent and then others | a parent accepts or acknowledges it | ATTACHED |
| | | its parent has no route, or 5 silent rounds | DETACHED |
