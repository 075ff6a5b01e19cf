# Journal

One entry for each key decision: the problem, what was tried, the figures, and what we got wrong.
Figures are of the code at the time, and [the measurements](../docs/measurements.md) have the latest. A constant
for which no entry gives figures should be taken as set by argument, and not by measurement. Start with
[the message budget](the-message-budget.md), [choosing the code](choosing-the-code.md) and
[bounding the unheard](bounding-the-unheard.md). [The architecture](../docs/architecture.md#words) explains
the words.

The project began with a design note (`DESIGN.md`), reference workloads (`small`, `calm`, `storm`,
`radar`, `faults`, `one-base`, `regional`) and a referee (`scorecard.py`). They are the authority's,
and are not in this repository. `fieldsum example` writes worlds of our own in the same format.

## The network

- [The second baseline](second-baseline.md): the first design once crystals feel the weather and links change.
- [Choosing the second design](choosing-the-second-design.md): a manager, ETX with ACKs, several carriers and ours, in seven worlds.
- [Named helpers](named-helpers.md): the third design, what it gains on random sites, and what it costs on the delta.
- [Mending a link](mending-a-link.md): a second chance for helpers, a margin for rain, and where the charge goes.
- [Forming a tree](forming-a-tree.md): why a fast wave of joins was worse than a slow one.
- [Balancing the tree](balancing-the-tree.md): one price for each branch, and how local moves spoil a plan.
- [Restarts and deaths](restarts-and-deaths.md): resuming a place from flash, waiting for a base, and how soon to leave a parent.
- [A manager](a-manager.md): three splits between sensor and base, and why it plans only for lost bases.
- [The message budget](the-message-budget.md): a floor under every sensor's messages, and what that costs.
- [Choosing a parent](choosing-a-parent.md): in the second design, marginal cost, and eight ways in which routing failed first.
- [Time in a tree](time-in-a-tree.md): a rate is learnt only from a clock that traces to a base.

## Recovery

- [Choosing the code](choosing-the-code.md): sparse sums that can be cut short, against four rivals, of which one wins on bytes.
- [Sizing the sums](sizing-the-sums.md): each sensor estimates its own change, and the root decides in the same round.
- [Refreshing a branch](refreshing-a-branch.md): sending whole values again without choking the path, and overload.
- [A heavy branch](a-heavy-branch.md): coarse cells by the root's load, and one rule for refreshing.
- [Choosing the quantiser's cell](choosing-the-cell.md): twice the tolerance, and cut where counts need it.
- [Bounding the unheard](bounding-the-unheard.md): one calibrated prediction and one worst case, against five rivals.
- [Who is a suspect](who-is-a-suspect.md): a dead gauge may be a drowned one, and what that costs in useful answers.
- [What the literature offers on sparse projections and recovery](what-the-literature-offers.md): nine lines of work, and what became of each here.

## The engine

- [One evaluator](one-evaluator.md): why the SQL stayed and the partials went, and what a round now costs.
- [Deriving it all from the deliveries](deriving-from-deliveries.md): no checkpoints, no age limits, and no revision kept in memory.
- [One engine for each area, and no locks](one-engine-for-each-area.md): any worker may propose an answer, and the store decides.
- [When a round closes](when-a-round-closes.md): on the base's word, or just before the round ends.
- [Whose clock to believe](whose-clock-to-believe.md): workers take the time from most of the store's members.
- [The service at national size](the-service-at-national-size.md): 600,000 sensors and 3,000 subscribers.

## The store

- [A base and its journal](a-base-and-its-journal.md): on disk before the ack, for as long as the backhaul is down.
- [Restarting a base](restarting-a-base.md): its last rounds of readings rebuild the forecasts, so a short outage costs no round.
- [The start gate](the-start-gate.md): why a member with an old disk cannot lose a write.
- [Calling an election](calling-an-election.md): members do not wait out the server's own timer when a leader is lost.
- [Losing derived data](losing-derived-data.md): a power cut can empty a stream, and the members then replace it.
- [A login for each role](a-login-for-each-role.md): why a list of allowed subjects let a base delete a stream.
- [Noticing a damaged disk](noticing-a-damaged-disk.md): checksums and chains, since the server mends nothing.
- [Reading the latest from any member](reading-the-latest-from-any-member.md): reads that prove themselves fresh.
- [Three years of answers](three-years-of-answers.md): memory and reading speed with six million answers.
- [Packing an answer's contributors](packing-contributors.md): a set of sensors in under 200 bytes.
- [Machines that fail](machines-that-fail.md): power cuts and partitions on five machines.

## What a hydrologist uses

- [The query language](the-language.md): its defaults, its error messages, and what it leaves out.
- [Sixty questions from a duty hydrologist](sixty-questions.md): a blind trial of the language, and the wrong answers that it led to.
- [Tables by interval arithmetic](tables-by-interval-arithmetic.md): a bound on any SQL, and a grouped query as one thing.
- [A history in Parquet](a-history-in-parquet.md): three years of every reading, their speed and their disk.
- [Saving a query once](saving-a-query-once.md): how a repeated request is recognised.
- [Fencing a cancellation](fencing-a-cancellation.md): a query never ends before a round that has been answered.
- [A site that changes](a-site-that-changes.md): lasting ids, dated versions, and corrections that reach into the past.
- [Spotting bad probes](spotting-bad-probes.md): stuck and drifting probes, found by how their neighbours changed.
- [Serving the latest answers quickly, and never stale](serving-the-latest.md): memory, confirmed by a quorum for each request.
- [Fanning answers out to thousands of subscribers](fanning-answers-out.md): a subscriber is only a cursor.
- [Alerts: judged on bounds, and kept through failover](alerts-that-survive-failover.md): no all-clear from gauges that have drowned.
- [Plain readings](plain-readings.md): existing gauges as one more base, and a history that arrives years late.
- [Revoking a token at once](revoking-a-token.md): a lease of one second, and an audit entry before each change.
- [Sharing the API and the engine](sharing-the-api.md): no stranger, token or query can stop the rest.
- [Drawing 6,000 sensors in a browser](console-drawing.md): one canvas, against Leaflet's markers.

## The simulator

- [A radio model that is never kinder than its description](a-radio-never-kinder.md): the harsher choice, wherever there was one.
- [Inventing worlds](inventing-worlds.md): sites and weather of our own, made to mislead.
- [The cost of a replay](replay-speed.md): compiling it, and why the rest is memory.
- [Splitting the field between processes, exactly](splitting-the-field.md): many hosts lose the very same frames as one.
- [One simulation on 10, 100 and 1,000 machines](a-thousand-machines.md): what gave way first.
- [The sensor on MicroPython](the-sensor-on-micropython.md): the same frames, and why the heap was twice what it needed to be.
- [A base on a stock gateway](stock-gateways.md): telling the time from its counter, and why the simulator keeps its own link.

## Checks

- [The swarm](the-swarm.md): random small sites and troubles, and what they broke.
- [A month](a-month.md): whether anything drifts or leaks.
- [Chaos: the promises, checked from outside](chaos.md): what `make chaos` checks, and every run of it.
- [An independent check of every promise](independent-check.md): every claim, and the worlds that broke some.
- [As a newcomer](as-a-newcomer.md): the README, tried in a fresh clone.

## The first design

It planned its trees once, from the survey, and rebuilt the field from sums over zones with a Kalman
filter. It has been replaced, and is at commit 754f10d with its benchmarks.

- [The baseline](baseline.md): the first commit that ran from end to end, and what it scored.
- [Sums that describe themselves](self-describing-sums.md): every sum names the readings in it, so none can be counted twice.
- [Getting a frame across a link that loses one in five](asking-again.md): no acks; a parent asks again, and overhears its grandchildren.
- [The allowance](the-allowance.md): a cap on frames that provably keeps the fifth promise, and the target that it cost.
- [Keeping time](keeping-time.md): clocks set by frames that are heard anyway, and finding the time after a restart.
- [Calling for the time, and the fifth promise after a restart](calling-for-the-time.md): how sensors that are lost together recover together.
- [Repairing routes](repairing-routes.md): a new parent when a relay dies, and a new tree when a base does.
- [Witnesses: a second way past the hops nearest a base](witnesses.md)
- [Where the charge goes](where-the-charge-goes.md): the busiest sensor's bill, and each bottleneck in turn.
- [Trusting the survey](trusting-the-survey.md): each link is judged beside others of its length, since the best figures are the luckiest.
- [Shaping the trees](shaping-the-trees.md): even wedges with overheard links, against five other shapes.
- [Levelling the trees](levelling-the-trees.md): moving load off the sensors that really spend most.
- [Timing a round](timing-a-round.md): slots, retries and doors, in short rounds and deep trees.
- [Choosing zones](choosing-zones.md): which sensors share a sum.
- [Sparing the relays' probes](sparing-the-relays-probes.md): busy relays sample less often, as far as the queries allow.
- [The cost of an order](the-cost-of-an-order.md): how steering cost two years of battery, and got them back.
- [Forecasting battery life](forecasting-battery-life.md): a closed form, held against replays.
- [Recovering the field](recovering-the-field.md): a Kalman filter, against greedy and design-based decoders.
- [Bounds that hold, and are still worth having](bounds-that-hold.md): each part of a bound, and the wrong guess that came before it.
- [A map of many cells](a-map-of-many-cells.md): keeping 750 cells within their error at once.
- [The long silent](the-long-silent.md): what to fear of sensors that have not been heard for hours.
- [A channel with a long tail](a-long-tail.md): readings that differ a hundredfold between neighbours.
- [How many sums](how-many-sums.md): many at first and in storms, and few otherwise.
- [Which late data is worth a revision](which-late-data-is-worth-a-revision.md): the gain that makes a round be solved again.
- [Answering about the past](answering-about-the-past.md): starting from a kept model, since a fresh one is vague.
- [Admitting a query](admitting-a-query.md): accepted, loosened or refused, by its cost in battery life.
- [Racing the rivals](racing-the-rivals.md): how each was tuned, and why TAG outlasts us.
