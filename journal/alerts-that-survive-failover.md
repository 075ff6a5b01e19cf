# Alerts: judged on bounds, and kept through failover

## What to compare with the limit

`benchmarks/alert_rules.py` (at commit 6e7f6ee) replays three seeds of the `drowning` example (500 sensors, 108 rounds), and gives
each mean and count nine limits across its true range, with no hysteresis. At commit cbf351c, with the truth
over the limit in 8,920 rounds:

| fires on | calls | false alarms | false all-clears | rounds over the limit but quiet |
| --- | --- | --- | --- | --- |
| the estimate alone | 301 | 14 | 14 | 30 |
| all of the interval (`surely`) | 240 | 0 | 0 | 386 |
| any of the interval (`possibly`) | 323 | 135 | 0 | 0 |

The estimate is not bad, and misses far fewer rounds than `surely` does. But it alone sounds the all-clear during
a flood. The other two make opposite errors, and which is worse is the user's call, so both are offered. Both clear
only when the whole interval is back. Clearing as soon as the firing condition lapses would end a `surely` alert
at the very moment that the gauges drown.

`surely` is quiet when blind. The first version told users to pair each such alert with a `degraded` one, and the first
user did not. Nor did anything notice a cancelled query, whose alert read "quiet" for good. Both had one wrong
assumption: that no news is good news. Now every alert keeps the last round in which it could see, and fires once the
next is overdue. Missing answers, refusals, and degraded answers that straddle the limit are all the same case. Refusing
to cancel a watched query was the other option, but a query can also run out by itself.

## Where the state lives

The rule, its streak, its cursor in the stream of answers and its undelivered notifications are one record, changed
by compare-and-set. With a separate queue there would be two writes, and a crash between them would lose or repeat a
notification. With one, judging is exactly once and only the HTTP call can repeat, under the same id. A lease picks
the API server that works, but nothing depends on it being right. 

The first version wrote the record for every answer. It now lives in a stream that is kept for good, where 40 alerts
would add two million records a year. Judging is deterministic, so answers that make no event are stored only every
36 rounds, and a successor judges them again.

Its outbox held 100 notifications, and then judging waited. So a dead webhook froze the alarm, which does not do once
the console and e-mail depend on it too. Now events move on to a permanent history, and the record keeps only the
numbers that each recipient is owed. Judging never waits, and nothing is dropped.

`tests/api/test_alerts.py` makes 106 events for a webhook that is down, pauses and wakes each API server, and kills them
and the store with a call owed. Not tested: a store of three members losing its leader.

## Who may be called

Any writer may name a webhook, so its addresses are checked at each call, and the call goes to the address that was
checked. Apprise makes its own connections, and some of its URLs read local files, so the same cannot be done for it.
Its recipients are therefore the operator's, in the secrets folder. That also keeps mail passwords out of backups.
