"""An API server that speaks HTTPS."""

import httpx
import pytest
from typer.testing import CliRunner

from fieldsum.api.server import open_server
from fieldsum.cli import app
from fieldsum.client import Client, UnreachableError
from fieldsum.config import Api, ConfigError
from fieldsum.errors import FieldsumError
from fieldsum.ports import free_ports
from fieldsum.store.member.tls import make_certificates
from tests.api.running import MEAN, deployed, site_config
from tests.store.running import PATIENCE_S, make_config


def test_a_server_with_a_certificate_serves_those_who_trust_it_and_no_plain_http(tmp_path):
    config = site_config(tmp_path, apis=(Api(port=free_ports(1)[0], tls=True),))
    make_certificates(config)
    for suffix in ("pem", "key"):
        (config.secrets / f"store-0.{suffix}").rename(config.secrets / f"api-0.{suffix}")
    authority = config.secrets / "authority.pem"
    with deployed(config) as served:
        [url], token = served.urls, served.tokens["read"]
        with Client(url, token, PATIENCE_S, authority) as client:
            changes = client.subscribe(cursor=client.latest_page().cursor)
            served.publish(MEAN, 7)
            assert next(changes).answer.round == 7
        with Client(url, token, 0) as wary, pytest.raises(UnreachableError, match="AUTHORITY"):
            wary.status()
        with pytest.raises(httpx.TransportError):
            httpx.get(f"{url.replace('https', 'http')}/healthz")
        access = {
            "FIELDSUM_URL": url,
            "FIELDSUM_TOKEN": token,
            "FIELDSUM_AUTHORITY": str(authority),
        }
        assert MEAN.name in CliRunner().invoke(app, ["queries", "--json"], env=access).stdout


async def test_a_certificate_that_is_missing_or_wrong_is_named(tmp_path):
    config = make_config(tmp_path, apis=(Api(port=free_ports(1)[0], tls=True),))
    with pytest.raises(ConfigError, match=r"api-0\.pem .* No such file"):
        async with open_server(config, 0):
            pass
    with pytest.raises(FieldsumError, match=r"tokens\.json is not a certificate"):
        Client(token="any", authority=config.secrets / "tokens.json")
