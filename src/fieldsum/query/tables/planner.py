"""Turns a parsed statement into a `Plan`, filling in what a person would leave unsaid.

A list of sensors always shows their names, and a list over a period its times. Whatever is selected
beside an aggregate is grouped by, and whatever is grouped by is shown.
"""

from collections.abc import Iterable
from dataclasses import replace

from fieldsum.query.expressions import COMPARISONS
from fieldsum.query.grammar import Kind, Node
from fieldsum.query.members import Ids
from fieldsum.query.period import Period, recent, split_period
from fieldsum.query.statements import Item, Select, Subquery
from fieldsum.query.tables import aggregates, ambiguities, functions, intervals, outputs
from fieldsum.query.tables.functions import LOOKING_BACK, standard_name
from fieldsum.query.tables.intervals import HEARD, TRUE, Depends, Term, Type, all_of
from fieldsum.query.tables.plan import Output, Plan, sensors_where, silence_note
from fieldsum.query.tables.sources import Sources, is_about_silence
from fieldsum.query.tables.terms import Compiler
from fieldsum.query.times import bucket_of
from fieldsum.query.units import spoken
from fieldsum.query.words import MOST_WORK, Words
from fieldsum.site.thresholds import stage_channel
from fieldsum.units import DAY_S

MOST_COLUMNS = 40
_SUBQUERY_WORK = MOST_WORK // 8
_FEW_SENSORS = 10
"""Selecting `time` for so few means their series. For more, it means the time of the present."""


def plan_table(words: Words, select: Select, once: bool) -> Plan:
    """`once` says that it is being asked, and not saved as a standing query."""
    return _Planner(words, select, once).plan()


class _Planner:
    def __init__(self, words: Words, select: Select, once: bool) -> None:
        self._words, self._select, self._sources = words, select, Sources(words)
        self._period, self._conditions = split_period(words, select, once)
        self._once = once or self._period.is_fixed
        self._subqueries: list[Plan] = []
        self._subquery_terms: dict[int, Term] = {}
        self._notes: list[str] = []
        self._step = 1
        self._items = [each for item in select.items for each in self._expanded(item)]
        self._anchor = self._items[0].node
        aliases = {item.alias.text.casefold(): item.node for item in self._items if item.alias}
        self._compiler = Compiler(words, self._sources, functions.call, self._subquery, aliases)
        self._group = [self._grouping(node) for node in select.group if not node.is_name("ALL")]
        self._order = [(self._selected(node), descending) for node, descending in select.order]
        self._having = select.argument("HAVING")
        nodes = (node for top in (*self._nodes(), *self._conditions) for node in top.walk())
        self._compiler.is_of_channels = any(map(words.channel, nodes))

    def plan(self) -> Plan:
        self._settle_looking_back()
        static, timely, picking = self._sorted_conditions()
        region = sensors_where(self._words.site, self._sources, all_of(static))
        is_aggregate = any(map(self._is_aggregate, self._nodes()))
        if self._having and not is_aggregate:
            picking.append(self._compiler.condition(self._having))
            self._having = None
        self._settle_period(region, is_aggregate, timely + picking)
        keys = self._keys() if is_aggregate or self._is_distinct() else None
        is_by_sensor = keys is None or any(self._names_sensor(key) for key in keys)
        if keys is None:
            self._complete_list()
        else:
            self._complete_groups(is_by_sensor)
            if self._period.is_span and self._sources.time() not in keys:
                self._settle_counting(is_by_sensor or len(region) == 1)
        whole = replace(self._compiler, rows=all_of(picking))
        heard = replace(whole, rows=all_of([whole.rows, HEARD]))
        columns = self._outputs(whole, whole if keys is None else heard, keys, is_by_sensor)
        present = [self._present(each, keys, is_by_sensor, columns) for each in (whole, heard)]
        order = [(self._ordering(whole, n, keys, is_by_sensor), down) for n, down in self._order]
        limit, offset = map(self._select.argument, ("LIMIT", "OFFSET"))
        plan = Plan(
            sources=self._sources,
            subqueries=self._subqueries,
            period=self._period,
            step=self._step,
            region=region,
            placed=all_of(static),
            needs=self._needs(picking, columns if keys is None else []),
            timely=all_of(timely),
            picked=whole.rows,
            keys=None if keys is None else [key.mid for key in keys],
            is_by_sensor=is_by_sensor,
            outputs=columns,
            present=(present[0], present[1]),
            order=order,
            limit=int(limit.text) if limit else None,
            offset=int(offset.text) if offset else 0,
            counted=self._compiler.counting[0],
            row_allowance=outputs.COUNT_ALLOWANCE,
            is_error_given="ERROR" in self._select.clauses,
            notes=self._notes,
        )
        plan = self._with_asked_error(plan)
        plan.notes.extend(outputs.unjudged_note(plan.outputs) + silence_note(plan))
        return plan

    def _expanded(self, item: Item) -> list[Item]:
        ambiguities.check_item(self._words, item)
        if item.node.kind is not Kind.SYMBOL:
            return [item]
        site = self._words.site
        names = ["name", "basin", *(c.name for c in site.channels), *site.attributes, "elevation"]
        return [Item(item.node.name(name)) for name in names]

    def _selected(self, node: Node) -> Node:
        """ORDER BY and GROUP BY may name a column by its number or its heading."""
        if node.kind is Kind.NUMBER and node.unit is None:
            if not (node.text.isdigit() and 1 <= int(node.text[:9]) <= len(self._items)):
                self._words.fail(node, "no column has this number", "name the column instead")
            return self._items[int(node.text) - 1].node
        for item in self._items if node.kind in (Kind.NAME, Kind.QUOTED) else ():
            if item.alias and item.alias.text.casefold() == node.text.casefold():
                return item.node
            if not self._sources.column(node) and node.text.upper() == item.node.text:
                return item.node  # ORDER BY count
        return node

    def _grouping(self, node: Node) -> Node:
        return node.call("TIME_BUCKET", node) if node.unit else self._selected(node)

    def _nodes(self) -> list[Node]:
        nodes = [item.node for item in self._items] + [node for node, _ in self._order]
        return [*nodes, self._having] if self._having else nodes

    def _depends(self, node: Node) -> Depends:
        return self._compiler.term(node).depends

    def _is_aggregate(self, node: Node) -> bool:
        return Depends.AGGREGATE in self._depends(node)

    def _name(self) -> Term:
        return self._compiler.term(self._anchor.name("name"))

    def _names_sensor(self, term: Term) -> bool:
        return term in (self._sources.column(self._anchor.name(name)) for name in ("name", "id"))

    def _settle_looking_back(self) -> None:
        """`CHANGE(level) ... IN THE LAST 3 HOURS` is one change over those hours."""
        nodes = (n for top in (*self._nodes(), *self._conditions) for n in top.walk())
        if not any(standard_name(n) in LOOKING_BACK and len(n.args) == 1 for n in nodes):
            return
        period = self._period
        if period.node and period.node.is_call("LAST") and not any(map(self._bucket, self._group)):
            self._compiler.look_back = period.node.args[0]
            self._period = Period(period.last, period.last)
        span = spoken(self._words.seconds(self._compiler.look_back)).lower()
        self._notes.append(f"the change is over {span}; CHANGE(level, 3 HOURS) names another time")

    def _bucket(self, node: Node) -> bool:
        return bucket_of(self._words, node) is not None

    def _sorted_conditions(self) -> tuple[list[Term], list[Term], list[Term]]:
        """Those on the sensor alone, those on the time as well, and those on readings."""
        static, timely, picking = (list[Term]() for _ in range(3))
        for node in self._conditions:
            term = self._compiler.condition(node)
            if Depends.AGGREGATE in term.depends:
                hint = "after GROUP BY use HAVING; or compare with (SELECT AVG(level) FROM sensors)"
                self._words.fail(node, "WHERE cannot hold an aggregate", hint)
            if Depends.READINGS in term.depends:
                picking.append(term)
            else:
                (timely if Depends.ROUND in term.depends else static).append(term)
        return static, timely, picking

    def _settle_period(self, region: Ids, is_aggregate: bool, conditions: list[Term]) -> None:
        words, period, every = self._words, self._period, self._select.argument("EVERY")
        by_time = [n for n in self._group if Depends.ROUND in self._depends(n)]
        shown = [
            i.node for i in self._items if self._compiler.term(i.node).depends == Depends.ROUND
        ]
        by_time += shown if is_aggregate and not self._group else filter(self._bucket, shown)
        if period.node is None:
            if any(Depends.ROUND in term.depends for term in conditions):
                place = self._select.clauses.get("WHERE", self._anchor)
                words.fail(place, "this needs a period to look in", "add one such as LAST 7 DAYS")
            ordered = any(self._depends(node) == Depends.ROUND for node, _ in self._order)
            is_timed = is_aggregate and self._sources.by_round  # Such as TIME_OF_MAX(level).
            if by_time or ordered or is_timed or (shown and len(region) <= _FEW_SENSORS):
                period = self._default_period(by_time)
        is_between = bool(period.node and period.node.is_call("AT")) and period.is_span
        if every and self._once and period.is_span:
            if is_aggregate and not by_time and not is_between:
                by_time = [every.call("TIME_BUCKET", every)]
                self._group += by_time
            else:
                self._step = words.whole_rounds(every)
        if is_between and is_aggregate and not by_time:
            self._group.append(self._anchor.name("time"))
        for bucket in filter(None, (bucket_of(words, node) for node in by_time)):
            period = period.aligned(words, bucket)
        self._period = period

    def _default_period(self, by_time: list[Node]) -> Period:
        buckets = filter(None, (bucket_of(self._words, node) for node in by_time))
        longest_s = max((bucket.seconds for bucket in buckets), default=0)
        seconds = 7 * longest_s if longest_s >= DAY_S else DAY_S
        self._notes.append(f"no period was given, so this is LAST {spoken(seconds)}")
        return recent(self._words, seconds, self._anchor.call("LAST"))

    def _is_distinct(self) -> bool:
        """Whether rows merge though there is no aggregate, as a sensor's do over a period."""
        nodes = self._nodes() + self._group
        if not any(Depends.READINGS in self._depends(node) for node in nodes):
            if self._select.distinct or self._group:
                return True
            if self._period.is_span and not any(Depends.ROUND in self._depends(n) for n in nodes):
                self._show_names()
                return True
        for node in self._group if len(self._group) > 1 or self._period.is_span else ():
            if not self._names_sensor(self._compiler.term(node)):
                self._words.fail(node, "a group has many readings", "select AVG(..) or MAX(..)")
        return False

    def _keys(self) -> list[Term]:
        """What the rows are grouped by. Those that were not selected are added to the items."""
        term = self._compiler.term
        self._items = [Item(self._in_group(item.node), item.alias) for item in self._items]
        self._order = [(self._in_group(node), descending) for node, descending in self._order]
        shown = [term(item.node) for item in self._items]
        self._items[:0] = [Item(node) for node in self._group if term(node) not in shown]
        keys = []
        for node in [*self._group, *(item.node for item in self._items)]:
            key = term(node)
            if node not in self._group and (Depends.AGGREGATE in key.depends or not key.columns):
                continue
            if Depends.AGGREGATE in key.depends:
                self._words.fail(node, "an aggregate cannot be grouped by", "write GROUP BY basin")
            if Depends.READINGS in key.depends and key.columns - {"heard", "silent"}:
                self._refuse_reading(node, is_key=node in self._group)
            keys.append(key)
        return list(dict.fromkeys(keys))

    def _in_group(self, node: Node) -> Node:
        """Among groups, `time` is the group's own. Failing that, it and `name` are the peak's."""
        term, grouped = self._compiler.term(node), list(map(self._compiler.term, self._group))
        if not grouped or term not in (self._sources.time(), self._name()) or term in grouped:
            return node
        by_time = [each for each in self._group if Depends.ROUND in self._depends(each)]
        if term.type is Type.TIME and by_time:
            return by_time[0]
        if (peak := self._peak()) is None or (
            term.type is Type.TEXT and any(map(self._names_sensor, grouped))
        ):
            return node
        return node.call(f"ARG_{standard_name(peak)}", node, *peak.args)

    def _peak(self) -> Node | None:
        return next((i.node for i in self._items if standard_name(i.node) in ("MAX", "MIN")), None)

    def _complete_groups(self, is_by_sensor: bool) -> None:
        """Show the numbers that order and pick the groups. `name, MAX(level)` wants the highest."""
        if is_by_sensor and not self._group and not self._order and (peak := self._peak()):
            self._order = [(peak, standard_name(peak) == "MAX")]
        tests = (n for n in self._having.walk() if n.is_call(*COMPARISONS)) if self._having else ()
        reasons = [node for node, _ in self._order] + [side for n in tests for side in n.args]
        self._show(filter(self._is_aggregate, reasons))

    def _show(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            if self._compiler.term(node) not in (self._compiler.term(i.node) for i in self._items):
                self._items.append(Item(node))

    def _refuse_reading(self, node: Node, is_key: bool) -> None:
        if is_key:
            hint = "count each class in a column, as in COUNT(level < 1), COUNT(level >= 1)"
            self._words.fail(node, "readings are not known well enough to group by", hint)
        source = self._words.source(node)
        hint = f"write AVG({source}) or MAX({source}), or drop the aggregate and use ORDER BY"
        hint += f"; LAST({source}) is the latest" * self._period.is_span
        self._words.fail(node, "a group has many of these", hint)

    def _show_names(self) -> None:
        if self._name() not in (self._compiler.term(item.node) for item in self._items):
            self._items.insert(0, Item(self._anchor.name("name")))

    def _complete_list(self) -> None:
        """Show which sensor and time each row is, and the numbers that put it where it is."""
        term = self._compiler.term
        self._show_names()
        if self._period.is_span and self._sources.time() not in (term(i.node) for i in self._items):
            self._items.insert(0, Item(self._anchor.name("time")))
        reasons = [node for node, _ in self._order]
        if not any(Depends.READINGS in self._depends(item.node) for item in self._items):
            tests = (n for top in self._conditions for n in top.walk() if n.is_call(*COMPARISONS))
            reasons += (
                side for n in tests if Depends.READINGS in term(n).depends for side in n.args
            )
        self._show(node for node in reasons if node.kind is not Kind.TEXT and term(node).columns)

    def _settle_counting(self, is_one_sensor: bool) -> None:
        """Beside a SUM, which takes in every reading, COUNT(*) must count every reading too."""
        nodes = [node for top in (*self._nodes(), *self._conditions) for node in top.walk()]
        if is_one_sensor or self._select.of_readings or "SUM" in map(standard_name, nodes):
            self._compiler.counting = ("*", "readings")
            is_of_data = self._compiler.is_of_channels or any(map(is_about_silence, nodes))
            self._compiler.is_of_arrivals = not is_of_data
        else:
            self._compiler.counting = ("DISTINCT sensor", "sensors")

    def _checked(self, node: Node, term: Term, keys: list[Term] | None, by_sensor: bool) -> Term:
        """In a group, a column outside any aggregate must be the same for all its rows."""
        if keys is not None and term not in keys:
            settled = {key.mid for key in keys} | set(self._sources.by_sensor if by_sensor else ())
            if term.columns - settled:
                hint = "put each column inside an aggregate such as MAX(..), or GROUP BY name"
                self._words.fail(node, "this differs within a group", hint)
        return term

    def _outputs(
        self, whole: Compiler, heard: Compiler, keys: list[Term] | None, is_by_sensor: bool
    ) -> list[Output]:
        if len(self._items) > MOST_COLUMNS:
            self._words.fail(self._anchor, "too many columns", f"select at most {MOST_COLUMNS}")
        found: dict[str, Output] = {}
        for item in self._items:
            terms = [self._checked(item.node, whole.term(item.node), keys, is_by_sensor)]
            terms.append(heard.term(item.node))
            if terms[0].type is Type.CONDITION:
                terms = [intervals.in_words(term) for term in terms]
            column = outputs.column_of(
                self._words, item, terms[0], found, "name" * (terms[0] == self._name())
            )
            allowance = outputs.default_allowance(self._words, item.node, terms[0])
            found[column.name] = Output(column, terms[0], terms[1], allowance)
        return list(found.values())

    def _present(
        self, compiler: Compiler, keys: list[Term] | None, by_sensor: bool, columns: list[Output]
    ) -> Term:
        """A group that no row falls in is left out, unless its count of 0 is the answer."""
        if keys is None:
            return compiler.rows
        tests = []
        counts = [o.allowance == outputs.COUNT_ALLOWANCE for o in columns if o.column.estimated]
        if keys and compiler.rows is not TRUE and (by_sensor or not counts or not all(counts)):
            tests.append(aggregates.exists(compiler.rows))
        if self._having:
            having = compiler.condition(self._having)
            tests.append(self._checked(self._having, having, keys, by_sensor))
        return all_of(tests)

    def _ordering(
        self, compiler: Compiler, node: Node, keys: list[Term] | None, by_sensor: bool
    ) -> Term:
        return self._checked(node, compiler.term(node), keys, by_sensor)

    def _needs(self, picking: list[Term], listed: list[Output]) -> list[frozenset[str]]:
        used = frozenset(reading.channel.name for reading in self._sources.readings)
        if not used and self._select.of_gauges and (stage := stage_channel(self._words.site)):
            used = frozenset([stage.name])
        if not used and self._sources.uses_silence:
            used = frozenset(self._words.site.carries)
        shown = frozenset().union(*(output.region.channels for output in listed))
        return [needs for needs in (used, shown, *(term.channels for term in picking)) if needs]

    def _with_asked_error(self, plan: Plan) -> Plan:
        """ERROR WITHIN is about the first column of numbers, and any other in the same unit."""
        if (error := self._select.argument("ERROR")) is None:
            return plan
        allowance = outputs.asked_allowance(self._words, error, plan.unit)
        columns = [
            output._replace(allowance=allowance) if output.column.unit == plan.unit else output
            for output in plan.outputs
        ]
        return replace(plan, outputs=columns, row_allowance=allowance)

    def _subquery(self, node: Subquery) -> Term:
        if node.start not in self._subquery_terms:
            self._words.spend(node, _SUBQUERY_WORK)
            plan = plan_table(self._words, node.select, once=True)
            is_one_reading = len(plan.members(self._words.site)) == len(plan.rounds) == 1
            if plan.headline is None or not (plan.keys == [] or is_one_reading):
                hint = "select one aggregate, as in (SELECT AVG(level) FROM sensors)"
                self._words.fail(node, "a query inside another must give one number", hint)
            ends = (
                f"getvariable('q{len(self._subqueries)}_{end}')" for end in ("low", "mid", "high")
            )
            low, mid, high = ends
            self._subqueries.append(plan)
            term = Term(Type.NUMBER, low, mid, high, plan.unit, Depends.READINGS)
            self._subquery_terms[node.start] = term
        return self._subquery_terms[node.start]
