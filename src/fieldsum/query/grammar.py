"""The language's tokens and syntax tree, and errors that point at a place in the text.

Only the words that give a statement its shape are reserved. Functions, units and columns are plain
names, checked later against the site, so that a slip can be answered with the word that was meant.
"""

import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from difflib import get_close_matches
from enum import Enum, auto
from typing import NamedTuple, NoReturn

from fieldsum.query.model import QueryError

KEYWORDS = (
    "EXPLAIN", "SELECT", "DISTINCT", "AS", "FROM", "WHERE", "AND", "OR", "NOT", "IN", "IS", "LIKE",
    "ILIKE", "BETWEEN", "INSIDE", "WITHIN", "NEAR", "OF", "CASE", "WHEN", "THEN", "ELSE", "END",
    "GROUP", "PER", "BY", "HAVING", "ORDER", "ASC", "DESC", "NULLS", "LIMIT", "OFFSET", "FETCH",
    "EVERY", "FOR", "ERROR", "CONFIDENCE", "COVERAGE", "AT", "AGO", "LAST", "PAST", "SINCE",
    "UNTIL", "TO", "ON", "OVER", "DURING", "THIS", "TODAY", "YESTERDAY", "JOIN", "UNION", "WITH",
)  # fmt: skip
WHAT_A_QUERY_IS = "a query looks like SELECT name, level FROM sensors WHERE level > 2"
_MOST_COMPARED, _MOST_TOKENS = 20_000, 5_000
_SYMBOLS = {"≥": ">=", "=>": ">=", "≤": "<=", "=<": "<=", "≠": "<>", "&&": "AND"}


class Kind(Enum):
    NAME = auto()
    QUOTED = auto()
    """A name in "double quotes"."""
    TEXT = auto()
    NUMBER = auto()
    SYMBOL = auto()
    CALL = auto()
    """A function or an operator, with its arguments. No token has this kind."""
    END = auto()


_TOKEN = re.compile(
    r"""(?P<SKIP>\s+|--[^\n]*|/\*.*?\*/)
    | (?P<TIME>\d{4}-\d\d-\d\d(?:[T ]\d\d:\d\d(?::\d\d)?Z?)?
        |\d\d?(?::\d\d)?\ ?[aApP][mM]\b|\d\d?:\d\d)
    | (?P<NUMBER>(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:[eE][-+]?[0-9]+)?)
    | (?P<NAME>[^\W\d]\w*)
    | (?P<QUOTED>"[^"]*"|`[^`]*`|“[^”]*”)
    | (?P<TEXT>'(?:[^']|'')*'|‘[^’]*’)
    | (?P<SYMBOL><=|>=|=<|=>|<>|!=|==|&&|::|[-+*/%(),;.<>=≤≥≠])""",
    re.VERBOSE | re.DOTALL,
)


class Token(NamedTuple):
    kind: Kind
    text: str
    """Without its quotes."""
    start: int
    end: int

    @property
    def word(self) -> str:
        """What it is as a keyword or a symbol, or else nothing."""
        if self.kind is Kind.SYMBOL:
            return _SYMBOLS.get(self.text, self.text)
        return self.text.upper() if self.kind is Kind.NAME else ""


@dataclass(frozen=True)
class Node:
    """One expression. Two are equal if they say the same, wherever they stand."""

    kind: Kind
    text: str
    """A name, some text, a number's digits, or a function or operator in upper case."""
    args: tuple["Node", ...] = ()
    unit: "Node | None" = None
    start: int = field(default=0, compare=False)
    end: int = field(default=0, compare=False)

    def is_call(self, *names: str) -> bool:
        return self.kind is Kind.CALL and self.text in names

    def is_name(self, *names: str) -> bool:
        return self.kind in (Kind.NAME, Kind.QUOTED) and self.text.upper() in names

    def call(self, name: str, *args: "Node") -> "Node":
        """A call that stands in this node's place in the text."""
        return Node(Kind.CALL, name, args, start=self.start, end=self.end)

    def name(self, name: str) -> "Node":
        """A name that stands in this node's place in the text."""
        return Node(Kind.NAME, name, start=self.start, end=self.end)

    def walk(self) -> Iterable["Node"]:
        yield self
        for arg in self.args:
            yield from arg.walk()


class LanguageError(QueryError):
    """A mistake at `position` in the text, `length` characters long."""

    def __init__(self, text: str, position: int, length: int, problem: str, hint: str) -> None:
        super().__init__(f"{problem}: {hint}")
        self.text, self.hint = text, hint
        self.position, self.length = position, max(length, 1)
        self.line = text.count("\n", 0, position) + 1
        self.column = position - text.rfind("\n", 0, position)

    def pointer(self) -> str:
        """The line with the mistake, underlined."""
        line = self.text.split("\n")[self.line - 1].replace("\t", " ")
        carets = max(1, min(self.length, len(line) - self.column + 1))
        return f"{line}\n{' ' * (self.column - 1)}{'^' * carets}"


def fail(text: str, place: Node | Token, problem: str, hint: str) -> NoReturn:
    raise LanguageError(text, place.start, place.end - place.start, problem, hint)


def tokenize(text: str) -> list[Token]:
    """The tokens of a statement, and last of all an END."""
    tokens, at = list[Token](), 0
    while at < len(text):
        if len(tokens) > _MOST_TOKENS:
            raise LanguageError(text, at, 1, "this statement is too large", "split it into several")
        if (found := _TOKEN.match(text, at)) is None:
            if text[at] in "'\"":
                raise LanguageError(text, at, 1, "this quote is never closed", f"add a {text[at]}")
            hint = "put text in 'quotes', and odd names in \"..\""
            hint = hint if any(token.word == "SELECT" for token in tokens) else WHAT_A_QUERY_IS
            raise LanguageError(text, at, 1, f"unexpected {text[at]!r}", hint)
        if found.lastgroup == "TIME":  # It means the same without its quotes.
            tokens.append(Token(Kind.TEXT, found[0], at, found.end()))
        elif found.lastgroup and found.lastgroup != "SKIP":
            kind, content = Kind[found.lastgroup], found[0]
            if kind in (Kind.TEXT, Kind.QUOTED):
                content = content[1:-1].replace("''", "'")
            tokens.append(Token(kind, content, at, found.end()))
        at = found.end()
    end = len(text.rstrip())
    return [*tokens, Token(Kind.END, "", end, end)]


def closest(word: str, choices: Iterable[str], cutoff: float = 0.6) -> str | None:
    """The likeliest meaning of a slip. Case and leading zeros count for nothing."""
    choices = list(choices)
    if len(choices) > _MOST_COMPARED:
        choices = [each for each in choices if each[:4] == word[:4]][:_MOST_COMPARED]
    by_key = {_loosely(choice): choice for choice in choices}
    matches = get_close_matches(_loosely(word[:100]), by_key, 1, cutoff)
    return by_key[matches[0]] if matches else None


def suggest(word: str, choices: Iterable[str], quote: str = "'", most: int = 8) -> str:
    choices = list(choices)
    if (meant := closest(word, choices)) is not None:
        return f"did you mean {quote}{meant}{quote}?"
    shown = ", ".join(f"{quote}{choice}{quote}" for choice in choices[:most])
    more = len(choices) - most
    return f"choose from {shown}" + (f" and {more} more" if more > 0 else "")


def _loosely(word: str) -> str:
    return re.sub(r"(?<![0-9])0+(?=[0-9])", "", word.casefold())
