# The message budget: a floor, and three times the floor

The first sections are of the second network. [The last](#the-third-network) says what is done now.

## The problem

No sensor may send more than three times the median sensor's messages in any hour, and no sensor can
know the median. If all send once a round, the median is surely 6 an hour, and the cap is 18. That
leaves 11 for NACKs, retransmissions and control frames. A parent of two children needs 6 to 8 of
them on average, in bursts. On the first run of the new node it heard 70% of a calm field of 500
sensors, and counting the causes showed that most lost readings had a parent with no budget left.

## What was tried

The share heard in rounds 24 to 48, on the real node and simulator, one run each. "Calm" is the
500-sensor control in `benchmarks/worlds`, and "season" has 1,500 sensors and links that differ by
frequency.

| design | extra messages an hour | calm | season | messages an hour |
| --- | --- | --- | --- | --- |
| NACKs; helpers from the second one | 11 | 70% | | 11.5 |
| and children repeat unasked when the parent is short | 11 | 88% | | 11.4 |
| and more helpers, at most two children, better clocks (c2b77e4) | 11 | 89% | 85% | 11.2 |
| the same with a cap that nothing guarantees | 14 | 94% | 95% | 11.3 |
| | 17 | 97% | 95% | 11.2 |
| | 23 | 98% | 97% | 11.2 |
| lightly loaded sensors send twice (70dd0ef) | 17, and 6 more if let off | 98% | 95% | 13.7 to 14.2 |

All of these had the repeated collisions described below, which wasted NACKs. The single copy was not
run again on the real node after that was mended. The round-level model in
[choosing the second design](choosing-the-second-design.md), which never had that fault, gives it 89%.

## The choice, and what is uncomfortable about it

What buys the hearing is the higher cap, and hardly the copies. There were three ways to it.

- **Estimate the median**, which is really about 11. That fails when half the network loses its
  route, which is just when the rest are busiest. A promise cannot rest on an estimate.
- **Top up**: a sensor that has been quiet sends a spare frame. The models say that this is the
  cheapest, at under 11 messages an hour. But such a frame is sent because the count is low, and
  the workloads call that a defect.
- **Send twice, always**, as LoRaWAN's `NbTrans` does. The copy saves about two thirds of a parent's
  NACKs, and it is the frame from which a restarted sensor takes the time. We chose this.

So each copy does work, but we would not have added it if the cap had been higher. It costs the target
of 11 messages an hour (we send 14), and by the models about 0.8 years.

A long message is dear to send twice, so a sensor whose load exceeds its hops by more than two is let
off. Each such sensor at the tip of a heavy path has more light descendants than it has heavy
ancestors, so the light are always the majority.

## Wrong guesses

- **That the tail of the retries was bad luck.** Two first attempts that collided went on colliding in
  every retry, because retries kept the same offsets and stepped through frequencies in the same
  order. Jittering each one, with longer gaps and fairer helpers in the same change, took `season`
  from 95% to 98%.
- **That a base's NACKs are free.** It hears nothing while it sends, and in a storm its children's
  frames are long. It now skips a NACK that would cross another child's message, and its children are
  spread over more slots. The worst rounds of the storm went from 87% heard to 96%.
- **That coarsening sooner would help in a storm.** With the two changes above it made no difference.
- **That flash could ration the messages after a restart.** Blank or stale flash renewed them at each
  restart, and a test reached 37 against a median of 12. They are now released by uptime alone.

## The third network

Sending twice always was too dear beside beacons and helpers. Now every sensor keeps a floor: its messages, its beacons,
and a few extras an hour. The cap is three times the floor, so each extra buys the busiest relay three. Medians of a few
random sites, one run each:

| extras in the floor | cap, an hour | heard | first battery, years | messages an hour |
| --- | --- | --- | --- | --- |
| 4 | 36 | 95.9% | 6.2 | 14.0 |
| 5, kept | 39 | 97.4% | 6.0 | 15.0 |
| 6 | 42 | 97.8% | 5.6 | 16.9 |

A calm delta gave 96.7%, 98.7% and 98.5%. The radio's round is now at most ten minutes, which mends the promise for
hourly readings.

**This is the top-up that we refused above.** A sensor with too few extras sends a copy of its message or, if it relays
for eight or more, an acknowledgement to a child. Both are sent because the count is low. So we measured what they buy
at the same cap, on five planned sites, one run each:

| | NACKs for 100 messages | lost on links | years: first, 1%, median | messages an hour |
| --- | --- | --- | --- | --- |
| with them | 19 | 0.68% | 6.6, 7.3, 9.0 | 14.3 |
| without them, at a cap that nothing then guarantees | 24 | 0.88% | 6.6, 7.6, 9.7 | 11.6 |

Each of the five lost less with them. A copy spares the parent a NACK, and gives the helpers a second chance to hear. The
quiet sensors pay, and the first battery does not change. The gain is small, and the higher cap is still the larger reason.

A floor of messages and beacons alone gives a cap of 24. That lost 14% on links against 2.7%, since parents ran out of
NACKs. It was measured before [the links were mended](mending-a-link.md), and not again.
