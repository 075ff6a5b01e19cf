"""The meaning of a statement's smallest parts: names, numbers with units, durations and times."""

import math
import re
from collections.abc import Mapping
from datetime import UTC, datetime
from typing import Any, NoReturn

from lark import Token

from fieldsum.query.grammar import LanguageError, Phrase, place_of, suggest
from fieldsum.query.members import basin_names
from fieldsum.site import Channel, Site
from fieldsum.units import DAY_S, HOUR_S, YEAR_S

METRES = {"M": 1.0, "KM": 1000.0}
_SECONDS = {"SECOND": 1, "MINUTE": 60, "HOUR": HOUR_S, "DAY": DAY_S, "WEEK": 7 * DAY_S}
_SHORT_FOR = {"S": "SECOND", "SEC": "SECOND", "MIN": "MINUTE", "H": "HOUR", "D": "DAY"}
_LARGEST = 1e12
_CENTURY_S = 100 * YEAR_S


def parts(phrase: Phrase) -> list[Any]:
    """A phrase's children, whose kinds the grammar fixes."""
    return phrase.children


def unquoted(token: Token) -> str:
    if token.type == "STRING":
        return token[1:-1].replace("''", "'")
    return token[1:-1] if token.type == "QUOTED" else str(token)


class Words:
    """Reads the parts of one statement against one site."""

    def __init__(self, text: str, site: Site, now_round: int) -> None:
        self.text, self.site, self.now_round = text, site, now_round

    def fail(self, part: Phrase | Token, problem: str, hint: str) -> NoReturn:
        raise LanguageError(self.text, *place_of(part), problem, hint)

    def choice(self, token: Token, kind: str, choices: list[str]) -> str:
        """One of the language's own words, in any case."""
        by_case = {choice.upper(): choice for choice in choices}
        word = unquoted(token)
        if word.upper() not in by_case:
            self.fail(token, f"no {kind} {word!r}", suggest(word, choices, quote=""))
        return by_case[word.upper()]

    def channel(self, token: Token, others: tuple[str, ...] = ()) -> Channel:
        """`others` are further words that would have made sense here."""
        name = unquoted(token)
        named = [c for c in self.site.channels if c.name == name]
        named += [c for c in self.site.channels if c.name.casefold() == name.casefold()]
        if not named:
            known = [*(channel.name for channel in self.site.channels), *others]
            self.fail(token, f"no channel {name!r}", suggest(name, known))
        return named[0]

    def basin(self, token: Token) -> str:
        name, known = unquoted(token), basin_names(self.site)
        if name not in known:
            self.fail(token, f"no basin {name!r}", suggest(name, known))
        return name

    def number(self, token: Token, times: float = 1.0) -> float:
        if not abs(float(token) * times) < _LARGEST:
            self.fail(token, "this number is too large", f"keep it under {_LARGEST / times:g}")
        return float(token) * times

    def quantity(self, phrase: Phrase, units: Mapping[str, float]) -> float:
        """A number, times the size of its unit if it has one."""
        number, unit = parts(phrase)
        if unit is None:
            return self.number(number)
        sizes = {name.upper(): size for name, size in units.items()}
        if unit.upper() not in sizes:
            usable = [name for name in units if re.fullmatch(r"\w+|%", name)]
            hint = f"use {' or '.join(usable)}" if usable else "give the number alone"
            self.fail(unit, f"{unit.value!r} is not a unit that fits here", hint)
        return self.number(number, sizes[unit.upper()])

    def share(self, phrase: Phrase) -> float:
        """95% or 0.95."""
        share = round(self.quantity(phrase, {"%": 0.01}), 12)
        if not 0 <= share <= 1:
            bare = parts(phrase)[1] is None and 1 < share <= 100
            hint = f"did you mean {share:g}%?" if bare else "give from 0% to 100%"
            self.fail(phrase, "this is not a share", hint)
        return share

    def seconds(self, duration: Phrase) -> float:
        number, unit = parts(duration)
        sizes = {**_SECONDS, "ROUND": self.site.round_s}
        word = unit.upper()
        word = word.removesuffix("S") if len(word) > 2 else word
        word = _SHORT_FOR.get(word, word)
        if word not in sizes:
            hint = suggest(unit, [f"{name}S" for name in sizes], quote="")
            self.fail(unit, f"no unit of time {unit.value!r}", hint)
        count = 1.0 if number is None else self.number(number)
        if count <= 0:
            self.fail(number, "a length of time must be more than 0", "try 1")
        if count * sizes[word] > _CENTURY_S:
            self.fail(duration, "this is more than a century", "give a shorter time")
        return count * sizes[word]

    def whole_rounds(self, duration: Phrase) -> int:
        rounds = self.seconds(duration) / self.site.round_s
        nearest = max(1, round(rounds))
        if not math.isclose(rounds, nearest):
            self.fail(
                duration,
                f"sensors report in rounds of {spoken(self.site.round_s).lower()}",
                f"did you mean {spoken(nearest * self.site.round_s)}?",
            )
        return nearest

    def round_at(self, time: Phrase | Token) -> int:
        """The round that holds this time. NOW is the start of the last finished round."""
        latest = self.now_round - 1
        if isinstance(time, Token):
            return latest if time.type == "NOW" else self._round_of_date(time)
        if time.data == "ago":
            return self.now_round - math.ceil(self.seconds(parts(time)[0]) / self.site.round_s)
        number = self.number(parts(time)[1])
        if not number.is_integer():
            self.fail(time, "rounds are whole numbers", f"did you mean ROUND {int(number)}?")
        return int(number)

    def _round_of_date(self, token: Token) -> int:
        try:
            moment = datetime.fromisoformat(unquoted(token))
        except ValueError:
            example = f"'{self.site.start:%Y-%m-%d %H:%M}'"
            self.fail(token, "this is not a time", f"write it as {example} (UTC), or 3 HOURS AGO")
        since = (moment if moment.tzinfo else moment.replace(tzinfo=UTC)) - self.site.start
        return int(since.total_seconds() // self.site.round_s)


def spoken(seconds: float) -> str:
    """A length of time as the language writes it, in the largest unit that divides it."""
    unit = next((u for u, size in reversed(_SECONDS.items()) if seconds % size == 0), "SECOND")
    count = seconds / _SECONDS[unit]
    return f"{count:.12g} {unit}" + "S" * (count != 1)
