"""A slip at the command line gets a sentence that says what to do."""

import pytest
from typer.testing import CliRunner

from fieldsum.cli import app
from fieldsum.client import Client, UnreachableError
from fieldsum.errors import FieldsumError
from fieldsum.ports import free_ports


@pytest.mark.parametrize(
    ("command", "advice"),
    [
        ("status", "set FIELDSUM_TOKEN"),
        ("status --token t --url north:8080", "not a URL such as http://"),
        ("export mean soil.txt", r"must end in one of \.csv"),
        ("alert mean http://hook", "give one of --above"),
        ("alert mean http://hook --above 1 --degraded", "give one of --above"),
        ("members --config nowhere.toml", "nowhere.toml: No such file"),
        ("site check nowhere", "nowhere"),
    ],
)
def test_a_command_that_cannot_be_carried_out_says_why(command, advice):
    without_variables = dict.fromkeys(["FIELDSUM_URL", "FIELDSUM_TOKEN"])
    with pytest.raises(FieldsumError, match=advice):
        CliRunner().invoke(app, command, env=without_variables, catch_exceptions=False)


def test_a_client_tries_every_server_before_it_gives_up_and_names_each():
    urls = [f"http://127.0.0.1:{port}" for port in free_ports(2)]
    with Client(urls, "any", patience_s=0) as client, pytest.raises(UnreachableError) as caught:
        client.status()
    assert all(url in str(caught.value) for url in urls)
    assert "is it running" in str(caught.value)
