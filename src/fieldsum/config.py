"""The one file, the same on every machine, that says where each part of a live system runs.

Secrets are kept in a folder of their own, so that each machine can be given only those it needs.
docs/operations.md describes every key.
"""

import hmac
import json
import secrets
import tomllib
from datetime import datetime
from ipaddress import IPv4Address
from pathlib import Path
from typing import Annotated, Any, Literal, Self, get_args
from urllib.parse import urlsplit

import tomli_w
from pydantic import (
    BaseModel,
    ConfigDict,
    Field,
    IPvAnyAddress,
    TypeAdapter,
    ValidationError,
    model_validator,
)

from fieldsum.clock import Clock
from fieldsum.disk import replace_file
from fieldsum.errors import FieldsumError
from fieldsum.formats import FORMATS, refuse_newer

LOOPBACK = "127.0.0.1"
OPERATOR = "operator"
STORE_SECRET = "store.secret"
STORE_SIZES = (1, 3, 5)
Access = Literal["read", "write", "admin"]
Port = Annotated[int, Field(ge=1, le=65535)]


class ConfigError(FieldsumError):
    """The config file, or a secret that it points to, is missing or wrong."""


class _Section(BaseModel):
    model_config = ConfigDict(extra="forbid", frozen=True, allow_inf_nan=False)


class Address(_Section):
    host: str = LOOPBACK
    port: Port
    bind: str | None = None
    """The interface to listen on, if `host` is not one of the machine's own."""

    @property
    def interface(self) -> str:
        return self.bind or self.host

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"


class Member(Address):
    """One server of the store. Clients use `port`; the other two are for its fellows."""

    peer_port: Port | None = None
    gate_port: Port | None = None

    @property
    def ports(self) -> list[int]:
        return [port for port in (self.port, self.peer_port, self.gate_port) if port]


class Api(Address):
    tls: bool = False
    """Whether it speaks HTTPS, with `api-N.pem` and `api-N.key` from the secrets."""

    @property
    def url(self) -> str:
        host = LOOPBACK if self.host == "0.0.0.0" else self.host
        return f"{'https' if self.tls else 'http'}://{host}:{self.port}"


class Gateway(_Section):
    """A LoRa gateway that runs Semtech's UDP packet forwarder (docs/hardware.md)."""

    address: IPvAnyAddress = IPv4Address(LOOPBACK)
    """The protocol is unsigned, so datagrams from anywhere else are dropped."""
    frequencies_mhz: tuple[float, ...] = (867.1, 867.3, 867.5, 867.7, 867.9, 868.1, 868.3, 868.5)
    """The site's frequencies, by number."""
    spreading_factor: int = Field(default=7, ge=7, le=12)
    power_dbm: int = Field(default=14, ge=0, le=30)
    immediate_delay_s: float = Field(default=0.08, gt=0.05, le=2)
    """How long after it is told to send at once the forwarder does."""


class Base(Address):
    """Where a base listens, on UDP, for its radio: a gateway, or else a simulated field."""

    id: int
    gateway: Gateway | None = None


class StoreConfig(_Section):
    members: tuple[Member, ...]
    tls: bool = False
    derived_days: float = Field(default=30, gt=0)
    """How long the snapshots of a sealed day are kept, for what they say of the network."""
    heap_mb: int = Field(default=600, ge=64)
    """Near this, a member gives up cached blocks: see journal/three-years-of-answers.md."""

    @model_validator(mode="before")
    @classmethod
    def _drop_raw_days(cls, given: Any) -> Any:
        """Earlier releases wrote this into every config. Deliveries are now kept for good."""
        is_table = isinstance(given, dict)
        return {k: v for k, v in given.items() if k != "raw_days"} if is_table else given

    @model_validator(mode="after")
    def _check(self) -> Self:
        if len(self.members) not in STORE_SIZES:
            raise ValueError("the store has one member, three or five")
        if len(self.members) > 1 and not all(m.peer_port and m.gate_port for m in self.members):
            raise ValueError("each of several members needs a peer_port and a gate_port")
        if not self.tls and not all(_is_loopback(member.host) for member in self.members):
            raise ValueError("members that are not on loopback need tls = true")
        return self


class Simulation(_Section):
    """Field hosts, which stand in for the sensors and their radios."""

    workload: Path
    hosts: tuple[Address, ...]
    demo: bool = False
    """Whether an admin may bring on storms and faults through the API."""
    record: bool = False
    """Whether hosts save all that their nodes send and spend, for `fieldsum record`."""


class Limits(_Section):
    """For each API server. Rates are for each caller, who may take half of any other limit."""

    body_bytes: int = Field(default=256 * 1024, ge=1)
    reads_per_s: float = Field(default=2000, gt=0)
    writes_per_s: float = Field(default=100, gt=0)
    burst_s: float = Field(default=10, gt=0)
    requests: int = Field(default=4000, ge=1)
    """In progress at once, subscriptions apart."""
    computations: int = Field(default=64, ge=1)
    """Saves, exports or questions about the past, running or waiting: this many of each kind."""
    subscribers: int = Field(default=5000, ge=1)
    queries_per_sensor: float = Field(default=200, gt=0)
    """How many standing queries the average sensor may be a member of."""
    export_values: int = Field(default=200_000, ge=1)


class Oidc(_Section):
    """Sign-in by OpenID Connect. The client's secret is `oidc.secret` in the secrets."""

    issuer: str
    client_id: str
    name: str = "your organisation"
    """Shown on the console's button."""
    scope: str = "openid email profile"
    name_claim: str = "email"
    groups_claim: str = "groups"
    roles: dict[str, Access] = {}
    """For each of the provider's groups whose members may sign in without being added."""
    session_hours: float = Field(default=12, gt=0, le=24 * 30)
    redirect_url: str | None = None
    """This site's /auth/callback, if a proxy hides the address that browsers use."""

    @model_validator(mode="after")
    def _check(self) -> Self:
        url = urlsplit(self.issuer)
        if url.scheme != "https" and not (
            url.scheme == "http" and _is_loopback(url.hostname or "")
        ):
            raise ValueError("the issuer must be an https URL")
        return self


class Tiles(_Section):
    """A source of map tiles for the console, in the usual Web Mercator scheme."""

    url: str = Field(pattern=r"^https?://[\w.-]+(:\d+)?/\S*\{z\}\S*$")
    """With {z}, {x} and {y}. Each reader's browser fetches the tiles itself."""
    attribution: str = ""


class MqttField(_Section):
    key: str
    """In an uplink's decoded `object`."""
    scale: float = 1.0
    """To the channel's unit."""


class Mqtt(_Section):
    """A broker with ChirpStack's uplinks. The password is `mqtt.password` in the secrets."""

    host: str = Field(default=LOOPBACK, min_length=1)
    port: Port = 1883
    tls: bool = False
    username: str | None = None
    topic: str = Field(default="application/+/device/+/event/up", min_length=1)
    fields: dict[str, MqttField] = {}
    """By channel. One that is not listed is taken from the key of its own name."""


class Config(_Section):
    """Relative paths are taken from the config file's own folder."""

    format: int = FORMATS["config"]
    site: Path
    data: Path = Path()
    secrets: Path = Path("secrets")
    workers: int = Field(default=1, ge=1)
    clock: Clock
    store: StoreConfig
    apis: tuple[Api, ...] = ()
    limits: Limits = Limits()
    tiles: Tiles | None = None
    plain_tokens: bool = True
    """Whether the API accepts the tokens in `tokens.json`, beside those of named users."""
    oidc: Oidc | None = None
    mqtt: Mqtt | None = None
    private_webhooks: tuple[str, ...] = ()
    """Hosts and networks, such as 10.1.0.0/16, that webhooks may call though not public."""
    bases: tuple[Base, ...] = ()
    simulation: Simulation | None = None
    login: str = Field(default=OPERATOR, exclude=True)
    """Who this process is to the store. It is set by `logged_in_as`, and not kept in the file."""

    @model_validator(mode="after")
    def _check(self) -> Self:
        if not self.clock.speed > 0:
            raise ValueError("clock.speed must be above 0")
        if self.clock.speed != 1 and any(base.gateway for base in self.bases):
            raise ValueError("a gateway runs in real time, so clock.speed must be 1")
        return self

    @property
    def demo(self) -> bool:
        return self.simulation is not None and self.simulation.demo

    def base(self, id_: int) -> Base:
        for base in self.bases:
            if base.id == id_:
                return base
        raise ConfigError(f"no base {id_}: the config has {[base.id for base in self.bases]}")

    def clock_error(self, start: datetime) -> str | None:
        """Say so if the sensors are real, and the clock does not count from the site's start."""
        zero_unix_s = self.clock.start_unix_s - self.clock.start_s
        if self.simulation or self.clock.speed != 1 or abs(zero_unix_s - start.timestamp()) < 1:
            return None
        return f"clock.start_unix_s is refused: the site starts at {start.timestamp():.0f}"

    def check_clock(self, start: datetime) -> None:
        if error := self.clock_error(start):
            raise ConfigError(error)

    def logged_in_as(self, login: str) -> Self:
        """The same config, for a process with the rights that store/permissions.py gives it."""
        return self.model_copy(update={"login": login})

    def store_secret(self) -> bytes:
        """Every login's password is derived from this. Only members and operators hold it."""
        return self._secret(STORE_SECRET).encode()

    def store_password(self, login: str) -> str:
        """Derived, on a machine that holds the store's secret, and else from the login's file."""
        if (self.secrets / STORE_SECRET).exists():
            return hmac.new(self.store_secret(), f"login {login}".encode(), "sha256").hexdigest()
        return self._secret(STORE_SECRET if login == OPERATOR else f"{login}.password")

    def network_secret(self) -> bytes:
        """Every node's signing key is derived from this."""
        return self._secret("network.secret").encode()

    def tokens(self) -> dict[str, Access]:
        """What the bearer of each token may do through the API."""
        try:
            tokens = dict(json.loads(self._secret("tokens.json")))
        except (ValueError, TypeError):
            tokens = {}
        if not tokens or not all(t and access in get_args(Access) for t, access in tokens.items()):
            raise ConfigError(
                f'{self.secrets / "tokens.json"}: expected {{"TOKEN": "read|write|admin", ...}}'
            )
        return tokens

    def oidc_secret(self) -> str:
        return self._secret("oidc.secret")

    def mqtt_password(self) -> str:
        return self._secret("mqtt.password")

    def recipients(self) -> dict[str, str]:
        """The Apprise URL of each name that an alert may notify. The file is optional."""
        if not (path := self.secrets / "recipients.json").exists():
            return {}
        try:
            return TypeAdapter(dict[str, str]).validate_json(self._secret(path.name))
        except ValidationError:
            raise ConfigError(f'{path}: expected {{"NAME": "APPRISE URL", ...}}') from None

    def make_secrets(self, admin_token: str | None = None) -> None:
        """Draw whichever secrets are missing. `admin_token` takes the place of the admin's."""
        drawn = {
            STORE_SECRET: _draw(),
            "network.secret": _draw(),
            "tokens.json": json.dumps({_draw(): access for access in get_args(Access)}, indent=1),
        }
        for name, secret in drawn.items():
            if not (self.secrets / name).exists():
                replace_file(self.secrets / name, secret.encode(), mode=0o600)
        for login in ("engine", "api", "field", *(f"base-{base.id}" for base in self.bases)):
            password = self.store_password(login).encode()
            replace_file(self.secrets / f"{login}.password", password, mode=0o600)
        if admin_token:
            others = {token: access for token, access in self.tokens().items() if access != "admin"}
            text = json.dumps(others | {admin_token: "admin"}, indent=1)
            replace_file(self.secrets / "tokens.json", text.encode(), mode=0o600)

    def _secret(self, name: str) -> str:
        path = self.secrets / name
        try:
            secret = path.read_text(errors="replace").strip()
        except OSError as error:
            raise ConfigError(f"{path}: {error.strerror}") from None
        if not secret:
            raise ConfigError(f"{path} is empty")
        return secret


def read_config(path: Path) -> Config:
    """As written, with relative paths left relative."""
    try:
        keys = tomllib.loads(path.read_text())
        if isinstance(version := keys.get("format"), int):
            refuse_newer({"config": version}, path)
        return Config.model_validate(keys)
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from None
    except ValidationError as error:
        first = error.errors()[0]
        key = ".".join(map(str, first["loc"]))
        problem = first["msg"].removeprefix("Value error, ")
        raise ConfigError(": ".join(filter(None, [str(path), key, problem]))) from None
    except ValueError as error:
        raise ConfigError(f"{path}: not TOML: {error}") from None


def load_config(path: Path) -> Config:
    config, folder = read_config(path), path.absolute().parent
    placed = {name: folder / getattr(config, name) for name in ("site", "data", "secrets")}
    if simulation := config.simulation:
        workload = folder / simulation.workload
        placed["simulation"] = simulation.model_copy(update={"workload": workload})
    return config.model_copy(update=placed)


def save_config(config: Config, path: Path) -> None:
    replace_file(path, tomli_w.dumps(config.model_dump(mode="json", exclude_none=True)).encode())


def _is_loopback(host: str) -> bool:
    return host in ("localhost", "::1") or host.startswith("127.")


def _draw() -> str:
    return secrets.token_hex(24)
