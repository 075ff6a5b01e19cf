"""Every error leaves as problem+json (RFC 9457), with a status that says whose fault it was."""

from collections.abc import Mapping
from http import HTTPStatus
from typing import ClassVar

from fastapi import Request, Response
from fastapi.exceptions import RequestValidationError
from starlette.exceptions import HTTPException

from fieldsum.api.schemas import Problem
from fieldsum.config import ConfigError
from fieldsum.disk import DiskError
from fieldsum.errors import FieldsumError
from fieldsum.query.grammar import LanguageError
from fieldsum.query.model import QueryError
from fieldsum.site import SiteError
from fieldsum.store import StoreUnavailableError
from fieldsum.store.errors import TooLargeError as RecordTooLargeError

MEDIA_TYPE = "application/problem+json"
_PLACE = ("position", "length", "line", "column", "hint")


class RequestError(FieldsumError):
    status: ClassVar[HTTPStatus] = HTTPStatus.UNPROCESSABLE_ENTITY
    headers: ClassVar[Mapping[str, str]] = {}


class UnauthorizedError(RequestError):
    status = HTTPStatus.UNAUTHORIZED
    headers: ClassVar[Mapping[str, str]] = {"WWW-Authenticate": "Bearer"}


class ForbiddenError(RequestError):
    status = HTTPStatus.FORBIDDEN


class NotFoundError(RequestError):
    status = HTTPStatus.NOT_FOUND


class ConflictError(RequestError):
    status = HTTPStatus.CONFLICT


class ClientGoneError(RequestError):
    status = HTTPStatus.REQUEST_TIMEOUT


class TooLargeError(RequestError):
    status = HTTPStatus.REQUEST_ENTITY_TOO_LARGE


class HeadersTooLargeError(RequestError):
    status = HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE


class TooFastError(RequestError):
    status = HTTPStatus.TOO_MANY_REQUESTS
    headers: ClassVar[Mapping[str, str]] = {"Retry-After": "1"}


class BusyError(RequestError):
    """This server cannot do it now. Another may, or this one later."""

    status = HTTPStatus.SERVICE_UNAVAILABLE
    headers: ClassVar[Mapping[str, str]] = {"Retry-After": "1"}


def response_for(error: Exception) -> Response:
    match error:
        case RequestError():
            return _problem(error.status, str(error), error.headers)
        case LanguageError():
            place = {key: getattr(error, key) for key in _PLACE}
            return _problem(RequestError.status, str(error), pointer=error.pointer(), **place)
        case StoreUnavailableError() | ConfigError() | DiskError():
            return _problem(BusyError.status, str(error), BusyError.headers)
        case QueryError() | SiteError():
            return _problem(RequestError.status, str(error))
        case RecordTooLargeError():
            return _problem(TooLargeError.status, f"this is too large to store: {error}")
        case RequestValidationError():
            return _problem(RequestError.status, _first_mistake(error))
        case HTTPException(status_code=HTTPStatus.NOT_FOUND):
            return _problem(NotFoundError.status, "no such path: /openapi.json lists them")
        case HTTPException():
            return _problem(HTTPStatus(error.status_code), error.detail, error.headers)
    return _problem(HTTPStatus.INTERNAL_SERVER_ERROR, "the server failed; its log says why")


async def handle(request: Request, error: Exception) -> Response:
    response = response_for(error)
    if response.status_code == HTTPStatus.METHOD_NOT_ALLOWED:
        # The router names only the methods of the first handler that has this path.
        path = getattr(request.scope.get("route"), "path", None)
        methods = request.app.openapi()["paths"].get(path, ["get"])
        response.headers["Allow"] = ", ".join(methods).upper()
    return response


def _first_mistake(error: RequestValidationError) -> str:
    if isinstance(error.body, bytes):
        return "send the body as JSON, with the header 'Content-Type: application/json'"
    first = error.errors()[0]
    return f"{'.'.join(map(str, first['loc']))}: {first['msg']}"


def _problem(
    status: HTTPStatus, detail: str, headers: Mapping[str, str] | None = None, **place: object
) -> Response:
    # A message may quote the request, and JSON lets a request hold text that UTF-8 cannot.
    detail = detail.encode(errors="replace").decode()
    problem = Problem.model_validate(
        {"title": status.phrase, "status": status.value, "detail": detail} | place
    )
    return Response(problem.model_dump_json(exclude_none=True), status, headers, MEDIA_TYPE)
