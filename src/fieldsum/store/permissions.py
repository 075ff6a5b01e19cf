"""What each role may do in the store. `RIGHTS` is the one table to edit.

Every login has a NATS account of its own, which imports only the subjects listed here from the
account that holds the streams. Subject permissions within one account would not do: a client may
name any reply subject, and so can have the server publish for it, even to delete a stream.
journal/a-login-for-each-role.md has the attack.

Only the operator's commands log in to the streams' own account.
"""

from dataclasses import dataclass
from typing import Any

from fieldsum.config import OPERATOR, Config
from fieldsum.formats import FORMATS
from fieldsum.protocol.backhaul import EXTERNAL
from fieldsum.store.internals import ACCOUNT, messages
from fieldsum.store.link import IMPORTED_API, JETSTREAM_API
from fieldsum.store.streams import DERIVED_STREAMS, PERMANENT_STREAMS, STREAMS

MEMBER = "member"
ELECTIONS = "elections"
"""A member's second login, in the servers' system account, where Raft's votes travel."""

_SYSTEM = "$SYS"
_REPLACING = ("DELETE", "CREATE", "INFO", "UPDATE")
_SIGNALS = "signal.>"
_REPLIES_FOR = "10s"
"""How long the server remembers where to send the replies to a request that has several.

At 60 s, 350 reads a second held 75 MB of a member's memory.
"""


@dataclass(frozen=True)
class Rights:
    read: tuple[str, ...] = ()
    """Whole streams."""
    write: tuple[str, ...] = ()
    """Subjects, each starting with its stream's name. `>` stands for any ending."""
    purge: tuple[str, ...] = ()
    """Derived streams from which it may remove records."""
    replace: tuple[str, ...] = ()
    """Derived streams that it may replace by empty ones."""
    signals: bool = False


RIGHTS = {
    "api": Rights(
        read=STREAMS,
        write=(
            "accounts.>",
            "answers.>",
            f"deliveries.v{FORMATS['deliveries']}.{EXTERNAL}.>",
            "ledger.open-round",
            "ledger.queries",
            "ledger.site",
            "state.lease.>",
        ),
        signals=True,
    ),
    "engine": Rights(
        read=("ledger", "answers", "history", "deliveries", *DERIVED_STREAMS),
        write=(
            "answers.>",
            "ledger.open-round",
            "history.>",
            *(f"{stream}.>" for stream in DERIVED_STREAMS),
        ),
        purge=DERIVED_STREAMS,
    ),
    # {id} is the base's own.
    "base": Rights(
        read=("ledger", "state"),
        write=(f"deliveries.v{FORMATS['deliveries']}.{{id}}.>", "state.news.{id}"),
    ),
    "field": Rights(read=("ledger",), write=("rounds.radio.>",)),
    MEMBER: Rights(write=tuple(f"{stream}.barrier" for stream in STREAMS), replace=DERIVED_STREAMS),
}


def logins(config: Config) -> list[str]:
    """The logins of running roles. Each base has its own, and the other roles one for each kind."""
    return [kind for kind in RIGHTS if kind != "base"] + [f"base-{b.id}" for b in config.bases]


def accounts(config: Config) -> dict[str, Any]:
    """The `accounts` section of a member's server settings."""

    def user(login: str) -> dict[str, Any]:
        return {"user": login, "password": config.store_password(login)}

    reports = [_service(_SYSTEM, subject) for subject in messages.REPORT_SUBJECTS]
    found: dict[str, Any] = {
        _SYSTEM: {
            "users": [user(ELECTIONS)],
            "exports": [_with_many_replies(subject) for subject in messages.REPORT_SUBJECTS],
        },
        ACCOUNT: {
            "jetstream": "enabled",
            "users": [user(OPERATOR)],
            "imports": [*reports, _service("field", _SIGNALS)],
            "exports": [
                *({"service": f"{stream}.>"} for stream in STREAMS),
                {"service": f"{JETSTREAM_API}.STREAM.>"},
                {"service": _SIGNALS},
                _with_many_replies(f"{JETSTREAM_API}.DIRECT.GET.*"),
                {"stream": "news.>"},
            ],
        },
    }
    for login in logins(config):
        kind, _, id_ = login.partition("-")
        rights = RIGHTS[kind]
        requests = _requests(rights, id_)
        news = [{"stream": {"account": ACCOUNT, "subject": f"news.{s}.>"}} for s in rights.read]
        # The imports are what confines it. This list makes the server say why a request is lost.
        allowed = [*requests, *messages.REPORT_SUBJECTS, messages.ROLL_CALL[0], "_R_.>"]
        found[login] = {
            "users": [user(login) | {"permissions": {"publish": {"allow": allowed}}}],
            "imports": [*(_service(ACCOUNT, subject) for subject in requests), *reports, *news],
        }
    found["field"]["exports"] = [{"service": _SIGNALS}]
    return found


def _requests(rights: Rights, id_: str) -> list[str]:
    """The subjects that these rights come to, none of which covers another."""
    subjects = [subject.format(id=id_) for subject in rights.write]
    for stream in rights.read:
        subjects += [f"{IMPORTED_API}.DIRECT.GET.{stream}", f"{IMPORTED_API}.STREAM.INFO.{stream}"]
        # A read of such a stream starts by writing an empty record: see `Log.barrier`.
        if stream not in PERMANENT_STREAMS and f"{stream}.>" not in subjects:
            subjects.append(f"{stream}.barrier")
    subjects += [f"{IMPORTED_API}.STREAM.PURGE.{stream}" for stream in rights.purge]
    for stream in rights.replace:
        subjects += [f"{IMPORTED_API}.STREAM.{verb}.{stream}" for verb in _REPLACING]
    return [*subjects, f"{IMPORTED_API}.STREAM.NAMES", *([_SIGNALS] if rights.signals else [])]


def _service(account: str, subject: str) -> dict[str, Any]:
    """Import a request, which the importing account knows as `subject`."""
    if subject.startswith(IMPORTED_API):
        theirs = subject.replace(IMPORTED_API, JETSTREAM_API, 1)
        return {"service": {"account": account, "subject": theirs}, "to": subject}
    return {"service": {"account": account, "subject": subject}}


def _with_many_replies(subject: str) -> dict[str, str]:
    return {"service": subject, "response_type": "stream", "response_threshold": _REPLIES_FOR}
