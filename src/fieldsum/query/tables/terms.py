"""Compiles an expression to a `Term`: names, literals, operators and conditions."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace

from fieldsum.query.expressions import COMPARISONS
from fieldsum.query.grammar import Kind, Node, suggest
from fieldsum.query.period import MIRRORED
from fieldsum.query.statements import Subquery
from fieldsum.query.tables import ambiguities, intervals
from fieldsum.query.tables.intervals import TRUE, Depends, Term, Type, exact
from fieldsum.query.tables.sources import Sources
from fieldsum.query.times import bucket_of, moment, required_moment
from fieldsum.query.units import METRES, is_time_unit, standard
from fieldsum.query.words import Words
from fieldsum.units import HOUR_S

AN_HOUR = Node(Kind.NUMBER, "1", unit=Node(Kind.NAME, "HOUR"))
_LONGEST_SQL = 100_000
_TYPE_NAMES = {
    Type.NUMBER: "a number",
    Type.TEXT: "text",
    Type.CONDITION: "a condition",
    Type.TIME: "a time",
}


@dataclass
class Compiler:
    words: Words
    sources: Sources
    function: Callable[["Compiler", Node], Term]
    subquery: Callable[[Subquery], Term]
    aliases: Mapping[str, Node] = field(default_factory=dict)
    """The columns that AS has named, by their names in lower case."""
    rows: Term = TRUE
    """The rows that an aggregate takes in."""
    counting: tuple[str, str] = ("*", "sensors")
    """What COUNT(*) counts: its argument in SQL, and its unit."""
    counts_unheard: bool = False
    """Whether COUNT(level) takes in the estimates, as it must to divide a sum that does."""
    is_of_arrivals: bool = False
    """Whether COUNT(*) means the readings that arrived."""
    is_of_channels: bool = True
    """If no channel is named, MAX(time) can only mean when a sensor was last heard."""
    look_back: Node = AN_HOUR
    """How far CHANGE and its like look if they do not say."""

    def term(self, node: Node, unit: str = "") -> Term:
        """`unit` is that of whatever the expression is compared with or added to."""
        self.words.spend(node)
        term = self._term(node, unit)
        if sum(map(len, (term.low, term.high, *(term.chances or ())))) > _LONGEST_SQL:
            self.words.fail(node, "this expression is too large", "split it into several columns")
        return term

    def number(self, node: Node, unit: str = "") -> Term:
        term = self.term(node, unit)
        if term.type is Type.CONDITION:
            return intervals.as_number(term)
        return self._required(node, term, Type.NUMBER, "use a column of numbers here")

    def condition(self, node: Node) -> Term:
        hint = f"compare it with something, as in {self.words.source(node)} > 2"
        if node.kind is Kind.TEXT:
            hint = "name the column each time, or write basin IN ('b00', 'b01')"
        return self._required(node, self.term(node), Type.CONDITION, hint)

    def _required(self, node: Node, term: Term, type_: Type, hint: str) -> Term:
        if term.type is not type_:
            problem = f"this is {_TYPE_NAMES[term.type]}, where {_TYPE_NAMES[type_]} is needed"
            self.words.fail(node, problem, hint)
        return term

    def _term(self, node: Node, unit: str) -> Term:
        if node.kind is Kind.NUMBER:
            return self._literal(node, unit)
        if node.kind is Kind.TEXT:
            return intervals.text(node.text)
        if node.kind is Kind.SYMBOL:
            self.words.fail(node, "* cannot be used here", "name a column, as in AVG(level)")
        if node.kind is not Kind.CALL:
            return self._name(node)
        if isinstance(node, Subquery):
            return self.subquery(node)
        if found := self._time(node):
            return found
        if node.text in ("+", "-", "*", "/"):
            return self._arithmetic(node, unit)
        if node.text == "CASE":
            return self._case(node.args, unit)
        return self._logic(node) or self.function(self, node)

    def _literal(self, node: Node, unit: str) -> Term:
        written = node.unit.text if node.unit else ""
        if unit in ("", "h") and is_time_unit(written):
            return intervals.number(self.words.seconds(node) / HOUR_S, "h")
        unit = unit or (
            "m" if standard(written) in METRES else "%" if standard(written) == "%" else ""
        )
        return intervals.number(self.words.quantity(node, unit), unit if node.unit else "")

    def _name(self, node: Node) -> Term:
        if (found := self.sources.column(node)) is not None:
            return found
        if (meant := self.aliases.get(name := node.text.casefold())) is not None:
            others = {alias: each for alias, each in self.aliases.items() if alias != name}
            return replace(self, aliases=others).term(meant)
        if node.is_name("TRUE", "FALSE"):
            return exact(Type.CONDITION, name)
        if node.is_name("NULL"):
            return exact(Type.NUMBER, "NULL")
        if found := self._time(node):
            return found
        self.words.fail(node, f"no column {node.text!r}", self.sources.why_unknown(node.text))

    def _time(self, node: Node) -> Term | None:
        if bucket := bucket_of(self.words, node):
            return self.sources.bucket(bucket)
        span = moment(self.words, node, from_text=False)
        return span and replace(intervals.number(span.start_s), type=Type.TIME)

    def _pair(self, left: Node, right: Node, unit: str = "") -> tuple[Term, Term]:
        """Two operands, of which a literal takes the unit of the other."""
        if left.kind is Kind.NUMBER and right.kind is not Kind.NUMBER:
            second, first = self._pair(right, left, unit)
            return first, second
        first = self.term(left, unit)
        second = self.term(right, first.unit or unit)
        if first.unit and second.unit and first.unit != second.unit:
            problem = f"this is in {second.unit}, and the other side is in {first.unit}"
            self.words.fail(right, problem, "give each its own condition or column")
        return first, second

    def _arithmetic(self, node: Node, unit: str) -> Term:
        left, right = node.args
        if node.text in "*/":
            combine = intervals.multiply if node.text == "*" else intervals.divide
            first = self._factor(left)
            is_divisor = node.text == "/" and not first.is_exact
            return combine(first, replace(self, counts_unheard=is_divisor)._factor(right))
        combine = intervals.add if node.text == "+" else intervals.subtract
        first, second = self._pair(left, right, unit)
        if first.type is second.type is Type.TIME and node.text == "-":
            hours = intervals.divide(combine(first, second), intervals.number(HOUR_S))
            return replace(hours, unit="h")
        if first.type is Type.TIME:
            return combine(first, intervals.number(self.words.seconds(right)))
        return combine(
            self.number(left, second.unit or unit), self.number(right, first.unit or unit)
        )

    def _factor(self, node: Node) -> Term:
        """In a product, 90% is 0.9."""
        if ambiguities.is_percentage(node):
            return intervals.number(self.words.number(node, 0.01))
        return self.number(node)

    def _case(self, args: tuple[Node, ...], unit: str) -> Term:
        if len(args) == 1:
            return self.term(args[0], unit)
        test, then = self.condition(args[0]), self.term(args[1], unit)
        otherwise = self._case(args[2:], then.unit or unit)
        if otherwise.mid != "NULL":
            self._required(args[-1], otherwise, then.type, "give every branch the same kind")
        elif not test.is_exact and then.type is not Type.TEXT:
            self.words.fail(args[1], "this CASE may have no value", "add an ELSE")
        return intervals.choose(test, then, otherwise)

    def _logic(self, node: Node) -> Term | None:
        match node.text, node.args:
            case "AND", args if args:
                return intervals.all_of([self.condition(arg) for arg in args])
            case "OR", args if args:
                return intervals.any_of([self.condition(arg) for arg in args])
            case "NOT", (arg,):
                return intervals.negated(self.condition(arg))
            case "IN", (subject, *choices) if choices:
                return intervals.any_of([self._compare(subject, "=", each) for each in choices])
            case "LIKE", (subject, pattern):
                if pattern.kind is Kind.TEXT:
                    pattern = replace(pattern, text=pattern.text.replace("*", "%"))
                a, b = self._label(subject), self._label(pattern)
                return intervals.increasing("{} ILIKE {}".format, a, b, type_=Type.CONDITION)
            case "IS NULL", (subject,):
                return self._is_null(subject)
            case operator, (left, right) if operator in COMPARISONS:
                return self._compare(left, operator, right)
        return None

    def _is_null(self, subject: Node) -> Term:
        """A reading is NULL if it was not heard, though it then still has an estimate."""
        term = self.term(subject)
        if self.words.channel(subject):
            return intervals.derived(Type.CONDITION, ["NOT heard"] * 3, term)
        blank = f"coalesce({term.high}::VARCHAR, '') = ''"
        return intervals.derived(Type.CONDITION, [blank] * 3, term)

    def _label(self, node: Node) -> Term:
        term = self._required(node, self.term(node), Type.TEXT, "use a name, or text in 'quotes'")
        if term.depends & ~Depends.SENSOR:
            hint = "write the condition on the readings themselves"
            self.words.fail(node, "a word that rests on readings cannot be compared", hint)
        return term

    def _compare(self, left: Node, operator: str, right: Node) -> Term:
        if left.kind in (Kind.TEXT, Kind.NUMBER) and right.kind not in (Kind.TEXT, Kind.NUMBER):
            left, operator, right = right, MIRRORED[operator], left
        left = self._name_or_id(left, right)
        subject = self.term(left)
        if subject.type is Type.TEXT:
            return self._compare_text(left, operator, right)
        if subject.type is Type.TIME:
            return self._compare_time(left, operator, right)
        if right.kind is Kind.TEXT:
            right = replace(right, kind=Kind.NUMBER)
        if right.is_name("NULL"):
            self.words.fail(right, "nothing is equal to NULL", "write IS NULL")
        first, second = self._pair(left, right)
        if right.kind is Kind.NUMBER:
            ambiguities.check_limit(self.words, left, first, right, self.aliases)
        if (channel := self.words.channel(left)) and right.kind is Kind.NUMBER:
            self.words.check_readable(right, channel, self.words.quantity(right, channel.unit))
        return intervals.compare(
            self.number(left, second.unit), operator, self.number(right, first.unit)
        )

    def _name_or_id(self, subject: Node, other: Node) -> Node:
        """`gauge = 17` is about an id, and `id = 'Old Lock'` about a name."""
        if subject.kind is not Kind.NAME or other.kind not in (Kind.NUMBER, Kind.TEXT):
            return subject
        if not subject.text.lower().endswith(("id", "gauge", "sensor", "station", "node")):
            return subject
        name, id_ = subject.name("name"), subject.name("id")
        if self.sources.column(subject) not in map(self.sources.column, (name, id_)):
            return subject
        is_number = other.text.isdigit() and other.text not in self.words.site.names
        return id_ if other.kind is Kind.NUMBER or is_number else name

    def _compare_text(self, left: Node, operator: str, right: Node) -> Term:
        """Case does not matter, and a value that no sensor has is taken for a slip."""
        subject = self._label(left)
        if right.is_call("-"):  # A name such as b07-gauge-001, without its quotes.
            right = replace(right, kind=Kind.TEXT, text=self.words.source(right), args=())
        is_literal = right.kind is not Kind.CALL and self.sources.column(right) is None
        is_listed = is_literal and subject.mid in self.sources.by_sensor and operator in ("=", "<>")
        if is_listed and right.text.lower() not in (known := self.sources.labels(subject.mid)):
            what = "sensor" if subject == self.sources.column(left.name("name")) else left.text
            hint = suggest(right.text, filter(None, known.values()))
            self.words.fail(right, f"no {what} {right.text!r}", hint)
        other = intervals.text(right.text) if is_literal else self._label(right)
        write = f"lower({{}}) {operator} lower({{}})".format
        return intervals.increasing(write, subject, other, type_=Type.CONDITION)

    def _compare_time(self, left: Node, operator: str, right: Node) -> Term:
        subject, bucket = self.term(left), bucket_of(self.words, left)
        if right.kind is Kind.NUMBER and bucket and bucket.unit in ("HOUR", "MONTH", "YEAR"):
            return self._compare(left.call("EXTRACT", left.name(bucket.unit)), operator, right)
        if right.kind not in (Kind.TEXT, Kind.NUMBER):
            other = self._required(right, self.term(right), Type.TIME, "write one like 3 HOURS AGO")
            return intervals.compare(subject, operator, other)
        start, end = map(intervals.number, required_moment(self.words, right))
        if operator == "=" and start != end:
            within = [intervals.compare(subject, ">=", start), intervals.compare(subject, "<", end)]
            return intervals.all_of(within)
        return intervals.compare(subject, operator, start)
