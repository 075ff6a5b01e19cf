"""The config file, and the secrets beside it."""

import stat

import pytest

from fieldsum.cluster.layout import Wishes, amended, roles
from fieldsum.config import ConfigError, load_config, save_config
from tests.docs import ROOT
from tests.store.running import make_config

EXAMPLE = ROOT / "deploy" / "fieldsum.toml"


def test_a_config_from_before_deliveries_were_kept_for_good_is_still_read(tmp_path):
    (path := tmp_path / "old.toml").write_text(
        EXAMPLE.read_text().replace("derived_days", "raw_days")
    )
    assert load_config(path).store.derived_days == 30


def test_the_shipped_config_names_every_role_and_the_slow_starters_come_before_the_bases():
    assert " ".join(map(str, roles(load_config(EXAMPLE)))) == (
        "store-0 store-1 store-2 engine-0 engine-1 api-0 api-1 base-6000 base-6001"
    )


@pytest.mark.parametrize(
    ("old", "new", "complaint"),
    [
        ("tls = true", "tls = false", "store: members that are not on loopback need tls"),
        ("workers = 2", "workers = 0", "workers: Input should be greater"),
        ("derived_days", "derived_dais", "store.derived_dais: Extra inputs"),
        ("port = 8080 },", "port = 8080 ,", "not TOML: .* line 9"),
        (", gate_port = 6223", "", "needs a peer_port and a gate_port"),
    ],
)
def test_a_mistake_in_the_config_is_placed(tmp_path, old, new, complaint):
    path = tmp_path / "fieldsum.toml"
    path.write_text(EXAMPLE.read_text().replace(old, new))
    with pytest.raises(ConfigError, match=f"fieldsum.toml: .*{complaint}"):
        load_config(path)


def test_secrets_are_private_never_the_same_and_never_redrawn(tmp_path):
    ours, theirs = make_config(tmp_path / "a"), make_config(tmp_path / "b")
    password = ours.store_password("api")
    ours.make_secrets(admin_token="chosen")
    assert ours.store_password("api") == password != theirs.store_password("api")
    assert [token for token, access in ours.tokens().items() if access == "admin"] == ["chosen"]
    assert {stat.S_IMODE(path.stat().st_mode) for path in ours.secrets.iterdir()} == {0o600}


def test_a_data_folder_refuses_another_site_or_another_number_of_members(config, tmp_path):
    save_config(config, path := tmp_path / "fieldsum.toml")
    with pytest.raises(ConfigError, match="give another --data"):
        amended(path, tmp_path / "elsewhere", Wishes())
    with pytest.raises(ConfigError, match="back it up and restore it"):
        amended(path, None, Wishes(replicas=3))
