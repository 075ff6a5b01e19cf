"""The streams, which differ in what they may forget."""

from typing import Any

from fieldsum.config import StoreConfig
from fieldsum.units import DAY_S

ROUNDS_A_SUBJECT = 144
"""A day, at ten minutes a round. A subject for each round would fill a member's memory."""

PERMANENT_STREAMS = ("ledger", "answers")
IRREPLACEABLE_STREAMS = (*PERMANENT_STREAMS, "deliveries")

_DAY_NS = int(DAY_S) * 10**9
_MAIL_DAYS = 2
_PERMANENT = {"deny_delete": True, "deny_purge": True}
_LATEST_ONLY = {"max_msgs_per_subject": 1}


def stream_configs(store: StoreConfig) -> list[dict[str, Any]]:
    rules: dict[str, dict[str, Any]] = {
        "ledger": _PERMANENT,
        "answers": _PERMANENT,
        "deliveries": _PERMANENT | {"max_age": int(store.raw_days * _DAY_NS)},
        "mail": {"max_age": _MAIL_DAYS * _DAY_NS},
        "state": _LATEST_ONLY,
        "rounds": _LATEST_ONLY | {"max_age": int(store.derived_days * _DAY_NS)},
    }
    return [
        {
            "name": name,
            "subjects": [f"{name}.>"],
            "storage": "file",
            "num_replicas": len(store.members),
            "allow_direct": True,
            "republish": {"src": f"{name}.>", "dest": f"news.{name}.>", "headers_only": True},
        }
        | rule
        for name, rule in rules.items()
    ]
