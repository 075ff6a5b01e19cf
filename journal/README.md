# Journal

One entry for each key decision: the problem, what was tried, the figures, and what we got wrong.
Figures are of the code at the time, and the [README](../README.md) has the latest. A constant
for which no entry gives figures should be taken as set by argument, and not by measurement. Start with
[asking again](asking-again.md), [the allowance](the-allowance.md) and
[bounds that hold](bounds-that-hold.md).

The project began with a design note (`DESIGN.md`), reference workloads (`small`, `calm`, `storm`,
`radar`, `faults`, `one-base`, `regional`) and a referee (`scorecard.py`). They are the authority's,
and are not in this repository. `fieldsum example` writes worlds of our own in the same format.

## The network

- [The baseline](baseline.md)
- [Sums that describe themselves](self-describing-sums.md)
- [Getting a frame across a link that loses one in five](asking-again.md)
- [The allowance](the-allowance.md)
- [Keeping time](keeping-time.md)
- [Calling for the time, and the fifth promise after a restart](calling-for-the-time.md)
- [Repairing routes](repairing-routes.md)
- [Where the charge goes](where-the-charge-goes.md)

## The plan

- [Trusting the survey](trusting-the-survey.md)
- [Shaping the trees](shaping-the-trees.md)
- [Levelling the trees](levelling-the-trees.md)
- [Timing a round](timing-a-round.md)
- [Choosing zones](choosing-zones.md)
- [Sparing the relays' probes](sparing-the-relays-probes.md)
- [The cost of an order](the-cost-of-an-order.md)
- [Forecasting battery life](forecasting-battery-life.md)

## Recovery

- [What the literature offers on sparse projections and recovery](what-the-literature-offers.md)
- [Recovering the field](recovering-the-field.md)
- [Bounds that hold, and are still worth having](bounds-that-hold.md)
- [A map of many cells](a-map-of-many-cells.md)
- [The long silent](the-long-silent.md)
- [A channel with a long tail](a-long-tail.md)
- [How many sums](how-many-sums.md)

## The engine

- [One engine for each area, and no locks](one-engine-for-each-area.md)
- [When a round closes](when-a-round-closes.md)
- [Whose clock to believe](whose-clock-to-believe.md)
- [Which late data is worth a revision](which-late-data-is-worth-a-revision.md)
- [Answering about the past](answering-about-the-past.md)
- [The service at national size](the-service-at-national-size.md)

## The store

- [A base and its journal](a-base-and-its-journal.md)
- [The start gate](the-start-gate.md)
- [Calling an election](calling-an-election.md)
- [Noticing a damaged disk](noticing-a-damaged-disk.md)
- [Reading the latest from any member](reading-the-latest-from-any-member.md)
- [Three years of answers](three-years-of-answers.md)
- [Packing an answer's contributors](packing-contributors.md)
- [Machines that fail](machines-that-fail.md)

## What a hydrologist uses

- [The query language](the-language.md)
- [Admitting a query](admitting-a-query.md)
- [Saving a query once](saving-a-query-once.md)
- [Fencing a cancellation](fencing-a-cancellation.md)
- [Serving the latest answers quickly, and never stale](serving-the-latest.md)
- [Fanning answers out to thousands of subscribers](fanning-answers-out.md)
- [Alerts: judged on bounds, and kept through failover](alerts-that-survive-failover.md)
- [Drawing 6,000 sensors in a browser](console-drawing.md)

## The simulator

- [A radio model that is never kinder than its description](a-radio-never-kinder.md)
- [Inventing worlds](inventing-worlds.md)
- [The cost of a replay](replay-speed.md)
- [Splitting the field between processes, exactly](splitting-the-field.md)
- [One simulation on 10, 100 and 1,000 machines](a-thousand-machines.md)

## Checks

- [Racing the rivals](racing-the-rivals.md)
- [A month](a-month.md)
- [Chaos: the promises, checked from outside](chaos.md)
- [An independent check of every promise](independent-check.md)
- [As a newcomer](as-a-newcomer.md)
