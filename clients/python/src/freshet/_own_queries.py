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

from ._interrupts import is_interrupt
from ._operations import Connection
from ._owner import wait_for

_NAP = 1.0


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
        """A query has not ended: it was interrupted, the server is silent, or the connection broke during it."""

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
        """Cancels an unfinished query, and awaits its end.

        The query counts as running until the server has taken the cancellation, so that cannot hit the next statement.
        """
        deadline = monotonic() + timeout
        try:
            while True:  # A backend that has yet to read the query ignores a cancellation.
                if self._pgconn.transaction_status == TransactionStatus.ACTIVE and not await self._cancel(timeout):
                    return
                if await self._drive(_results(self._pgconn), min(deadline - monotonic(), _NAP)) is not None:
                    break
                if monotonic() >= deadline:
                    return
        except psycopg.Error as error:  # The application's next operation will find the connection broken.
            if is_interrupt(error):
                raise
        self.unfinished, self.notices.are_ours = self.is_broken, False

    async def _cancel(self, timeout: float) -> bool:
        """Returns False if the request may still be on its way."""
        try:
            if cancelling := self._connection.cancel_safe(timeout=0 if timeout == inf else timeout):
                await cancelling
        except psycopg.Error as error:
            if is_interrupt(error):
                raise
            return not isinstance(error, psycopg.errors.CancellationTimeout)
        return True

    async def _drive(self, gen: PQGen[list[PGresult]], timeout: float) -> list[PGresult] | None:
        deadline = monotonic() + timeout
        try:
            events = next(gen)
            while True:
                left = deadline - monotonic()
                if self._is_blocking:
                    ready = wait_for(self._pgconn.socket, events, min(left, _NAP))
                else:
                    ready = await _await_ready(self._pgconn.socket, events, min(left, _NAP))
                if ready:
                    events = gen.send(Ready(ready))
                elif left <= 0:
                    return None
        except StopIteration as stop:
            results: list[PGresult] = stop.value
            return results


def _results(pgconn: PGconn) -> PQGen[list[PGresult]]:
    """Unlike psycopg's own, this leaves notifications in libpq, for the application's next operation to take."""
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
