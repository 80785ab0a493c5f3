"""Runs the wrapper's own queries through libpq, where no cursor can notice, and ends each by its deadline.

The methods are coroutines for blocking connections too, where they never suspend. So one piece of code serves both.
"""

import asyncio
from collections.abc import Callable
from math import inf
from selectors import EVENT_READ, EVENT_WRITE
from time import monotonic

import psycopg
from psycopg import generators
from psycopg.abc import PQGen
from psycopg.pq import DiagnosticField, ExecStatus, TransactionStatus
from psycopg.pq.abc import PGconn, PGresult
from psycopg.waiting import Ready, Wait

from ._cancel import Request, start_cancelling
from ._interrupts import is_interrupt
from ._operations import Connection
from ._owner import wait_for

_NAP = 1.0
_GLANCE = 0.01
_RECEIPT = 10.0
"""How long a request to cancel may stay unanswered after its query has ended."""


class LateError(Exception):
    """A query was not answered in time."""


class Notices:
    """Stands before a connection's handler of notices. It must not refer to the connection, which refers to it."""

    def __init__(self, handler: Callable[[PGresult], None] | None) -> None:
        self.are_ours = False
        self.wait_was_cancelled = False
        """When a wait for replicas is cancelled, PostgreSQL reports success with only a warning."""
        self._handler = handler

    def __call__(self, notice: PGresult) -> None:
        if notice.error_field(DiagnosticField.SOURCE_FILE) == b"syncrep.c":
            self.wait_was_cancelled = True
        if self._handler and not self.are_ours:
            self._handler(notice)


class OwnQueries:
    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._is_blocking = isinstance(connection, psycopg.Connection)
        self._pgconn = connection.pgconn
        self.notices = self._pgconn.notice_handler = Notices(self._pgconn.notice_handler)
        self.unfinished = False
        """A query has not ended: it was interrupted, the server is silent, or the connection broke during it.

        It also counts as running while a request to cancel it is on its way, which could hit the next statement.
        """
        self._request: Request | None = None

    @property
    def is_broken(self) -> bool:
        return self._pgconn.transaction_status == TransactionStatus.UNKNOWN

    async def ask(self, query: bytes, timeout: float) -> str | None:
        """Returns the one value of a query's last statement. To cancel a late one may take as long again."""
        # In a block the query stands where the COMMIT would, so a broken connection must give psycopg's own error.
        in_block = self._pgconn.transaction_status != TransactionStatus.IDLE
        self.unfinished = self.notices.are_ours = True
        self._pgconn.send_query(query)
        results = await self._drive((generators.execute if in_block else _results)(self._pgconn), timeout)
        if results is None:
            await self.finish(timeout)
            raise LateError(f"{query.decode()} was not answered in {timeout:.3g} s")
        self.unfinished, self.notices.are_ours = self.is_broken, False
        result = results[-1]
        if result.status not in (ExecStatus.TUPLES_OK, ExecStatus.COMMAND_OK):
            raise psycopg.errors.error_from_result(result, self._pgconn._encoding)
        value = result.get_value(0, 0) if result.ntuples else None
        return bytes(value).decode("latin-1") if value else None

    async def finish(self, timeout: float = inf) -> None:
        """Cancels an unfinished query, and awaits its end and that of the request.

        If the request alone stays unanswered, the connection can never be used safely again, and is closed.
        """
        deadline = monotonic() + timeout
        try:
            if not await self._end_query(deadline):
                return
            if (request := self._request) and request.is_sent:
                await self._pursue(request, min(deadline, monotonic() + _RECEIPT))
                if request.events and monotonic() >= deadline:
                    return
                if request.events:
                    self._pgconn.finish()
        except psycopg.Error as error:  # The application's next operation will find the connection broken.
            if is_interrupt(error):
                raise
        self._drop_request()
        self.unfinished, self.notices.are_ours = self.is_broken, False

    def hand_on_notifications(self) -> None:
        """Calls the application's handlers for those that our queries took off the socket, where it may wait for them.

        With no handler they stay in libpq, for notifies() to find. Some releases of psycopg would drop them.
        """
        if getattr(self._connection, "_notify_handlers", True) and not self.is_broken:
            while (handler := self._pgconn.notify_handler) and (notification := self._pgconn.notifies()):
                handler(notification)

    async def _end_query(self, deadline: float) -> bool:
        """A backend that has yet to read the query ignores a request, so another follows. Never are two on the way."""
        patience, again_at = 0.0, 0.0
        while await self._drive(_results(self._pgconn), min(patience, deadline - monotonic())) is None:
            if monotonic() >= deadline:
                return False
            if not (self._request and self._request.events) and monotonic() >= again_at:
                self._drop_request()
                self._request, again_at = start_cancelling(self._pgconn), monotonic() + _NAP
            if self._request:
                await self._pursue(self._request, min(deadline, monotonic() + _GLANCE))
            patience = 0 if self._request and self._request.events else again_at - monotonic()
        return True

    async def _pursue(self, request: Request, deadline: float) -> None:
        while request.events:
            left = deadline - monotonic()
            if await self._wait(request.descriptor, request.events, left):
                request.step()
            elif left <= 0:
                return

    def _drop_request(self) -> None:
        request, self._request = self._request, None
        if request:
            request.close()

    async def _wait(self, descriptor: int, events: int, timeout: float) -> int:
        if self._is_blocking:
            return wait_for(descriptor, events, min(timeout, _NAP))
        return await _await_ready(descriptor, events, min(timeout, _NAP))

    async def _drive(self, gen: PQGen[list[PGresult]], timeout: float) -> list[PGresult] | None:
        deadline = monotonic() + timeout
        try:
            events = next(gen)
            while True:
                left = deadline - monotonic()
                if ready := await self._wait(self._pgconn.socket, events, left):
                    events = gen.send(Ready(ready))
                elif left <= 0:
                    return None
        except StopIteration as stop:
            results: list[PGresult] = stop.value
            return results


def _results(pgconn: PGconn) -> PQGen[list[PGresult]]:
    """Unlike psycopg's own, this leaves notifications in libpq, and calls none of the application's code."""
    while pgconn.flush():
        yield Wait.RW
        pgconn.consume_input()
    results: list[PGresult] = []
    while True:
        while pgconn.is_busy():
            yield Wait.R
            pgconn.consume_input()
        if not (result := pgconn.get_result()):
            return results
        results.append(result)


async def _await_ready(descriptor: int, events: int, timeout: float) -> int:
    loop = asyncio.get_running_loop()
    ready: asyncio.Future[int] = loop.create_future()

    def wake(event: int) -> None:
        if not ready.done():
            ready.set_result(event)

    timer = loop.call_later(timeout, wake, 0)
    try:
        loop.add_reader(descriptor, wake, EVENT_READ)
        if events & EVENT_WRITE:
            loop.add_writer(descriptor, wake, EVENT_WRITE)
        return await ready
    finally:
        timer.cancel()
        loop.remove_reader(descriptor)
        if events & EVENT_WRITE:
            loop.remove_writer(descriptor)
