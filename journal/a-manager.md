# A manager: for lost bases, and for nothing else

## The problem

After a lost base, thousands of sensors need another tree. They join it where they can, so a few branches take them all:
500 to 700 sensors each, where a plan from the true links has 110 to 150. Local moves take many hours to mend that.

Figures are single runs of `benchmarks.network` on the referee's random sites. A point or two is noise.

## What a perfect plan is worth

We first gave the sensors a tree planned from the true links, for nothing.

| site | heard, with the tree that it formed itself | with the true plan |
| --- | --- | --- |
| `rough-2`, `rough-4`, `rough-6`, `rough-10` | 88%, 88%, 92%, 91% | 92%, 89%, 82%, 92% |
| `rough-14`, `anywhere-11` | 66%, 95% | 81%, 96% |

So on most sites the plan was not what was lacking. A planned tree decayed, from 140 sensors in its heaviest branch to
280 within three hours, because relays ran out of messages and their children left them. That sent us to
[the links](mending-a-link.md), [the payload](refreshing-a-branch.md) and [the budget](the-message-budget.md) first.

## Three splits, on the real node

1. **Local.** Sensors decide everything.
2. **The manager plans the present tree too,** from reported links, and switches to it if it is much better.
3. **The manager only keeps a table ready for each lost base.**

The second lost. On a site with one base its orders took over a day to deliver. By then local moves had done as well, and
the orders had cost readings: `rough-5` went from 98% heard to 91%, and `anywhere-11` from 95% to 93%. It is at commit
95c3fdc.

The third at first gained nothing either: on seven sites that lose a base the median was 83%, against 84%. It began to win
once heavy branches no longer collapsed, and the relays had messages to spare:

| heard; rounds with 90% heard; first battery | local | with tables |
| --- | --- | --- |
| `anywhere-4` | 90%; 73%; 4.9 years | 95%; 87%; 5.6 |
| `rough-15` | 92%; 80%; 5.3 | 95%; 92%; 5.6 |
| `rough-8` | 91%; 76%; 5.4 | 91%; 72%; 5.9 |
| `rough-1`, whose orders had not arrived | 84%; 50%; 4.0 | 84%; 54%; 2.8 |

About a point of the gain is from giving up a silent base after three rounds and not five. It is now four, since
three would undo the tree of a base that is off for 25 minutes.

Those runs had four more extras in the floor than were kept. On the delta with one base, a table's branches hold 337 sensors each,
and in a storm neither way works: both hear 55 to 75% in the five hours after the loss.

## What it costs

A report is about 25 bytes and an order about 20, once for each plan, along the whole path. A relay for 150 sensors pays
some 400 mC by our estimate, or three hours of its life. That is nothing over years, but a test of one day counts it as daily: three sites
that lost no base showed 0.3 to 0.7 years less. After the first day, orders now go three times more slowly than in
those runs. A fresh survey needs neither reports nor orders, and nor does a site with one base.

## Wrong guesses

- **That balance was the main loss.** It was the message budget.
- **That a silent backhaul shows a lost base.** A base that is only cut off keeps its sensors, and they would never hear
  of the switch. The manager now also waits for word that they are detached.
- **That new helpers could be recruited as usual.** After a switch everyone recruits at once, in the same cell. All now
  send a beacon in the next two rounds instead.
- **That a switch would cross the lost base's sensors in two rounds.** They passed it on in the step of their old depth,
  which is the wrong way round. They now start from the first step, and have three rounds.
- **That a link listed by one end would do.** A tree needs all of its links, and 3% were poor.

## What is not solved

- Nine or ten rounds pass before the switch, so a site with two bases hears half of its sensors for over an hour.
- A deep site with no survey has no tables for its first two days or more. After a second loss there is no table at all.
- A switch is signed only with the network key, so a stolen sensor can set one off.
