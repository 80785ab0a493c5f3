"""Sessions for Django. Put "freshet.django.Middleware" first in MIDDLEWARE."""

from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Any

from asgiref.sync import iscoroutinefunction, markcoroutinefunction
from django.db import connections
from django.db.backends.base.base import BaseDatabaseWrapper
from django.db.backends.signals import connection_created
from django.http import HttpRequest, HttpResponse, HttpResponseBase

from ._cache import DEFAULT_TIMEOUT
from ._errors import FreshetError, WriteLostError
from ._http import LOCATION, REPLACES, TOKEN, Incoming, digest, move_location
from ._psycopg import Terms, wrap
from ._session import entered
from ._tokens import Tokens, is_well_formed

__all__ = ["Middleware"]

_terms = Terms(DEFAULT_TIMEOUT)


def wrap_connections(terms: Terms | None = None) -> None:
    """Wraps this thread's PostgreSQL connections, and all that Django opens or takes from a pool from now on."""
    if terms:
        _terms.timeout, _terms.grown = terms.timeout, terms.grown
    connection_created.connect(_wrap)
    for connection in connections.all(initialized_only=True):
        _wrap(connection)


def _wrap(connection: BaseDatabaseWrapper, **_: object) -> None:
    if connection.vendor == "postgresql" and connection.connection is not None:
        wrap(connection.connection, _terms)


class Middleware:
    """Gives each request the session of its Freshet-Token header, and that session every write of the ORM."""

    sync_capable = True
    async_capable = True

    def __init__(self, get_response: Callable[[HttpRequest], Any]) -> None:
        self._get_response = get_response
        self._is_async = iscoroutinefunction(get_response)
        if self._is_async:
            markcoroutinefunction(self)
        wrap_connections()

    def __call__(self, request: HttpRequest) -> HttpResponseBase | Awaitable[HttpResponseBase]:
        if self._is_async:
            return self._acall(request)
        incoming = _incoming(request)
        if incoming is None:
            return _malformed(request)
        with entered(incoming.tokens):
            return _finish(request, incoming, self._get_response(request))

    async def _acall(self, request: HttpRequest) -> HttpResponseBase:
        incoming = _incoming(request)
        if incoming is None:
            return _malformed(request)
        with entered(incoming.tokens):
            return _finish(request, incoming, await self._get_response(request))

    def process_exception(self, _: HttpRequest, error: Exception) -> HttpResponse | None:
        """Answers for a read that the view let fail. No proxy replaces a 409, so the caller gets the new token."""
        if isinstance(error, WriteLostError):
            return HttpResponse("a recent write may have been lost\n", "text/plain", 409)
        if isinstance(error, FreshetError) and error.retryable:
            return HttpResponse("try again\n", "text/plain", 503)
        return None


def _incoming(request: HttpRequest) -> Incoming | None:
    received = request.headers.get(TOKEN, "")
    return Incoming(request.method, received) if is_well_formed(received) else None


def _malformed(request: HttpRequest) -> HttpResponse:
    headers = {TOKEN: "", REPLACES: digest(request.headers[TOKEN])}
    return HttpResponse(f"malformed {TOKEN} header\n", "text/plain", 400, headers=headers)


def _finish(request: HttpRequest, incoming: Incoming, response: HttpResponseBase) -> HttpResponseBase:
    incoming.stamp(response.headers)
    if request.headers.get(LOCATION):
        move_location(response.status_code, f"{request.scheme}://{request.headers.get('Host', '')}", response.headers)
    # A stream's body is made after the middleware has returned.
    if response.streaming and not getattr(response, "file_to_stream", None):
        stream = _astream if response.is_async else _stream
        response.streaming_content = stream(incoming.tokens, response.streaming_content)
    return response


def _stream(tokens: Tokens, chunks: Iterator[bytes]) -> Iterator[bytes]:
    while True:
        with entered(tokens):
            chunk = next(chunks, None)
        if chunk is None:
            return
        yield chunk


async def _astream(tokens: Tokens, chunks: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    while True:
        with entered(tokens):
            chunk = await anext(chunks, None)
        if chunk is None:
            return
        yield chunk
