"""The examples in docs/language.md and docs/examples.md."""

import pytest

from fieldsum.query.grammar import KEYWORDS, LanguageError
from fieldsum.query.language import parse
from fieldsum.sim.examples.catalogue import EXAMPLES
from tests.docs import DOCS, code_blocks

STATEMENTS = [sql for block in code_blocks("language.md", "sql") for sql in block.split(";")[:-1]]


@pytest.mark.parametrize("sql", STATEMENTS, ids=range(len(STATEMENTS)))
def test_each_statement_has_members_on_the_demo(delta, sql):
    assert parse(sql, delta, now_round=30).queries


def test_every_keyword_has_an_example():
    assert set(KEYWORDS) <= set(" ".join(STATEMENTS).split())


def test_mistakes_are_reported_as_shown(delta):
    for block in code_blocks("language.md", "text"):
        with pytest.raises(LanguageError) as caught:
            parse(block.splitlines()[0], delta)
        assert f"{caught.value.pointer()}\n{caught.value}\n" == block


def test_every_example_world_is_listed_with_its_size():
    listed = (DOCS / "examples.md").read_text()
    for name, spec in EXAMPLES.items():
        assert f"| `{name}` | {spec.sensors:,} |" in listed
