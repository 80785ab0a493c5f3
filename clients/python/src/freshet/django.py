"""Sessions for Django. Put "freshet.django.Middleware" first in MIDDLEWARE."""

import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import contextmanager
from typing import Any

from asgiref.sync import iscoroutinefunction, markcoroutinefunction
from django.core.signals import got_request_exception, request_started
from django.db import connections
from django.db.backends.base.base import BaseDatabaseWrapper
from django.db.backends.signals import connection_created
from django.http import HttpRequest, HttpResponse, HttpResponseBase

from ._cache import DEFAULT_TIMEOUT
from ._commits import Terms
from ._errors import FreshetError, WriteLostError
from ._http import LOCATION, REPLACES, TOKEN, Incoming, digest, move_location
from ._psycopg import wrap
from ._tokens import Tokens, current, is_well_formed

__all__ = ["Middleware"]

_terms = Terms(DEFAULT_TIMEOUT)


def wrap_connections(terms: Terms | None = None) -> None:
    """Wraps this thread's PostgreSQL connections, and all that Django opens or takes from a pool from now on."""
    if terms:
        _terms.timeout, _terms.grown = terms.timeout, terms.grown
    connection_created.connect(_wrap)
    request_started.connect(_wrap_open)
    _wrap_open()


def _wrap_open(**_: object) -> None:
    """Each request's thread does this, since it may have connected before the middleware was loaded."""
    for connection in connections.all(initialized_only=True):
        _wrap(connection)


def _wrap(connection: BaseDatabaseWrapper, **_: object) -> None:
    if connection.vendor == "postgresql" and connection.connection is not None:
        try:
            wrap(connection.connection, _terms)
        except BaseException:
            connection.close()  # Django would keep it, and later writes would silently get no token.
            raise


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
        got_request_exception.connect(_note_exception)

    def __call__(self, request: HttpRequest) -> HttpResponseBase | Awaitable[HttpResponseBase]:
        if self._is_async:
            return self._acall(request)
        incoming = _incoming(request)
        if incoming is None:
            return _malformed(request)
        with _Work(incoming.tokens).step():
            return _finish(request, incoming, self._get_response(request))

    async def _acall(self, request: HttpRequest) -> HttpResponseBase:
        incoming = _incoming(request)
        if incoming is None:
            return _malformed(request)
        with _Work(incoming.tokens).step():
            return _finish(request, incoming, await self._get_response(request))

    def process_exception(self, _: HttpRequest, error: Exception) -> HttpResponse | None:
        """Answers for a read that the view let fail. No proxy replaces a 409, so the caller gets the new token."""
        return _answer(error)


def _answer(error: BaseException | None) -> HttpResponse | None:
    errors = _leaves(error)
    if any(isinstance(each, WriteLostError) for each in errors):
        return HttpResponse("a recent write may have been lost\n", "text/plain", 409)
    if all(isinstance(each, FreshetError) and each.retryable for each in errors):
        return HttpResponse("try again\n", "text/plain", 503)
    return None


def _leaves(error: BaseException | None) -> list[BaseException | None]:
    """Opens the exception groups that a TaskGroup raises."""
    members = getattr(error, "exceptions", None)
    return (
        [leaf for member in members for leaf in _leaves(member)] if members and isinstance(members, tuple) else [error]
    )


def _note_exception(request: HttpRequest | None = None, **_: object) -> None:
    """Django turns a later middleware's exception into a 500, and shows it to no process_exception."""
    if request is not None:
        request._freshet_answer = _answer(sys.exc_info()[1])


def _incoming(request: HttpRequest) -> Incoming | None:
    received = request.headers.get(TOKEN, "")
    return Incoming(request.method, received) if is_well_formed(received) else None


def _malformed(request: HttpRequest) -> HttpResponse:
    headers = {TOKEN: "", REPLACES: digest(request.headers[TOKEN])}
    return HttpResponse(f"malformed {TOKEN} header\n", "text/plain", 400, headers=headers)


def _finish(request: HttpRequest, incoming: Incoming, response: HttpResponseBase) -> HttpResponseBase:
    tokens = incoming.tokens
    if response.status_code >= 500:
        response = getattr(request, "_freshet_answer", None) or response
        if tokens.told_of_loss:  # The token no longer has the loss, so this response must report it.
            response.status_code = 409
    # A stream's body is made after the middleware has returned.
    is_unfinished = response.streaming and not getattr(response, "file_to_stream", None)
    if is_unfinished:
        tokens.add_strict_part()  # It stands for what the body will read and write.
    incoming.stamp(response.headers)
    if request.headers.get(LOCATION):
        move_location(response.status_code, f"{request.scheme}://{request.headers.get('Host', '')}", response.headers)
    if is_unfinished:
        stream = _astream if response.is_async else _stream
        response.streaming_content = stream(_Work(tokens), response.streaming_content)
        response._resource_closers.append(tokens.finish)
    else:
        tokens.finish()
    return response


class _Work:
    """A request's code, which runs in steps. A session that it enters in one step is still its own in the next."""

    def __init__(self, tokens: Tokens) -> None:
        self._tokens = tokens
        self._current: Tokens | None = tokens

    @contextmanager
    def step(self) -> Iterator[None]:
        outside = current.get()
        try:
            current.set(self._current)
            yield
        except BaseException:
            self._tokens.finish()
            raise
        finally:
            self._current = current.get()
            current.set(outside)


def _stream(work: _Work, chunks: Iterator[bytes]) -> Iterator[bytes]:
    while True:
        with work.step():
            chunk = next(chunks, None)
        if chunk is None:
            return
        yield chunk


async def _astream(work: _Work, chunks: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    while True:
        with work.step():
            chunk = await anext(chunks, None)
        if chunk is None:
            return
        yield chunk
