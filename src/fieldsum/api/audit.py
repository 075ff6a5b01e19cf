"""The audit log: who changed what, and when.

An entry is stored before its action is tried, and its outcome afterwards. So nothing changes
without an entry, whatever crashes; the worst case is an outcome that stays unknown. Every route
that needs the write or admin role is recorded by `access`, and may `describe` its action.
"""

import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from contextvars import ContextVar
from datetime import UTC, datetime

from fastapi import Request

from fieldsum.api.accounts.schemas import AuditEntry
from fieldsum.api.caller import CALLER
from fieldsum.api.problems import ClientGoneError, response_for
from fieldsum.store import Store, StoreUnavailableError

_LONGEST_TEXT = 2000
_ENTRY: ContextVar[AuditEntry] = ContextVar("entry")


@asynccontextmanager
async def recording(
    store: Store,
    request: Request,
    action: str | None = None,
    detail: str | None = None,
    target: str = "",
) -> AsyncIterator[None]:
    """Record the block as one action of the caller. If that cannot be stored, it does not run."""
    caller, id_ = CALLER.get(), secrets.token_hex(8)
    entry = AuditEntry(
        time=datetime.fromtimestamp(store.unix_s(), UTC),
        user=caller.name,
        token=caller.token.id if caller.token else None,
        address=request.client.host if request.client else None,
        action=action or request.scope["route"].name,
        target=_clip(target or "/".join(map(str, request.path_params.values()))),
        detail=_clip(detail) if detail else None,
        outcome="unknown",
    )
    _ENTRY.set(entry)

    async def write() -> None:
        await store.audit.write(entry.time.timestamp(), id_, entry.model_dump_json().encode())

    await write()
    try:
        yield
        entry.outcome = "done"
    except Exception as error:
        if response_for(error).status_code < 500 and not isinstance(error, ClientGoneError):
            # Not the reason, which may quote a secret from the request.
            entry.outcome = "refused"
        raise
    finally:
        if entry.outcome != "unknown":
            with suppress(StoreUnavailableError):
                await write()


def describe(target: str, detail: str | None = None) -> None:
    """Say what the action in progress is done to, and how. Give nothing secret."""
    entry = _ENTRY.get()
    entry.target, entry.detail = _clip(target), _clip(detail) if detail else entry.detail


def _clip(text: str) -> str:
    # JSON lets a request hold text that UTF-8 cannot.
    return text[:_LONGEST_TEXT].encode(errors="replace").decode()
