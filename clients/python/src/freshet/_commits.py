"""Follows one connection's transactions, and gives sessions the tokens of their writes.

Each operation runs as it is, so it has its own result or error, whatever becomes of the token. A ticket is asked for
just before an explicit COMMIT, in a savepoint, where a failure cannot undo the write. Otherwise a token is asked for
after the commit, on an idle connection. A session that can have neither gets the strict part.
"""

import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from math import inf
from time import monotonic

import psycopg
from psycopg.abc import PQGen
from psycopg.pq import TransactionStatus

from ._interrupts import is_interrupt
from ._operations import ENDINGS, SETTERS, Connection, Counter, Operation, describe, name_of
from ._own_queries import OwnQueries
from ._requests import is_adrift, note_stray
from ._tickets import UNWRITTEN, WHETHER_WRITTEN, Ticketer
from ._tokens import Tokens, current

_log = logging.getLogger("freshet")

_RETREAT = b"ROLLBACK TO freshet_commit; "
_RETREAT += b"SELECT EXTRACT(epoch FROM pg_catalog.current_setting('statement_timeout')::pg_catalog.interval)"
_UNDO = b"ROLLBACK AND CHAIN"
"""It leaves an empty transaction for the application's COMMIT, by which psycopg keeps its own books."""
_TOKEN = b"SELECT freshet.token()"
_DURABLE_TOKEN = b"SET LOCAL synchronous_commit = on; " + _TOKEN
"""Under synchronous_commit = off, this waits until the commit is durable. No read would show it sooner."""
_BACKEND_PID = b"SELECT pg_catalog.pg_backend_pid()"

_IN_BLOCK = (TransactionStatus.INTRANS, TransactionStatus.INERROR)

Run = Callable[[], Awaitable[object]]
"""Runs the application's operation."""


@dataclass
class Terms:
    timeout: float
    """How long a statement's result may wait for its token."""
    grown: Callable[[Tokens], None] | None = None
    """Called when a session has been given a token."""


class _NoTokenError(Exception):
    pass


class Commits:
    def __init__(self, connection: Connection, terms: Terms) -> None:
        self._connection = connection
        self._pgconn = connection.pgconn
        self._terms = terms
        self._own = OwnQueries(connection)
        self._writers: set[Tokens] = set()
        """The sessions that may have written, and have no token for it yet."""
        self._has_stray = False
        """Code that is adrift may have written."""
        self._is_written = False
        """A statement's text or the server says that the writers did write."""
        self._readers: set[Tokens] = set()
        """The sessions whose queries in this transaction looked like reads."""
        self._has_stray_reader = False
        """So did those of code that is adrift."""
        self._has_changed_rows = False
        """A statement's count of rows says so."""
        self._counter: Counter | None = None
        """The last statement's. In a pipeline its count comes with a later operation."""
        self._operation = Operation()
        self._in_pipeline = False
        """Whether the operation began in pipeline mode."""
        self._commit_is_piped = False
        """The pipeline has been given a COMMIT, whose result may come with any later operation."""
        self._pooled: bool | None = None
        self._token_query = _TOKEN
        self._ticketer = Ticketer()
        self._is_asking = False
        """A query of ours may have spoiled the application's open transaction."""

    @property
    def is_concerned(self) -> bool:
        """Whether an operation must go through around."""
        has_work = self._writers or self._readers or self._has_stray or self._has_stray_reader
        return bool(has_work or self._own.unfinished or self._is_asking or current.get() or is_adrift(None))

    async def around(self, gen: PQGen[object], run: Run) -> object:
        if self._is_asking:  # A second exception has stopped the undoing.
            self._give_up()
        if self._own.unfinished and not self._shields(gen):
            await self._own.finish()
            self._own.hand_on_notifications()
        if self._shields(gen):
            return None
        self._begin(gen)
        try:
            ticket = await self._before_commit(run) if self._operation.commits else None
            self._own.notices.wait_was_cancelled = False
            result = await run()
            if self._counter and (cursor := self._counter()):
                self._has_changed_rows |= cursor.rowcount > 0
            if self._succeeded(ticket):
                await self._after_commit()
        except BaseException:
            self._failed()
            raise
        return result

    def _shields(self, gen: PQGen[object]) -> bool:
        """Whether to skip an operation that would have sent nothing, had our query not left the connection busy.

        Frameworks commit again or restore autocommit after a commit, and would report a failure as the commit's.
        """
        return self._own.unfinished and (name_of(gen) in ENDINGS or (self._own.is_broken and name_of(gen) in SETTERS))

    def _begin(self, gen: PQGen[object]) -> None:
        session, operation, status = current.get(), describe(gen, self._connection), self._pgconn.transaction_status
        self._in_pipeline = bool(self._pgconn.pipeline_status)
        if operation.only_commits and status == TransactionStatus.INERROR and not self._in_pipeline:
            operation = Operation(rolls_back=True)
        self._operation = operation
        self._commit_is_piped = self._in_pipeline and (self._commit_is_piped or operation.commits)
        if status == TransactionStatus.IDLE:
            self._forget_readers()
        if operation.is_statement:
            self._counter = operation.counter if session else None
        self._has_stray_reader |= operation.is_query and not operation.may_write and is_adrift(session)
        if operation.may_write:
            self._has_stray |= is_adrift(session)
            self._is_written |= operation.is_write and session is not None
        if session and (operation.may_write or operation.is_query):
            (self._writers if operation.may_write else self._readers).add(session)

    async def _before_commit(self, run: Run) -> str | None:
        """Asks whether the transaction has written, and returns its ticket if it gets one."""
        if not self._writers and not self._readers and (self._has_stray or not self._has_stray_reader):
            return None
        is_open = self._pgconn.transaction_status == TransactionStatus.INTRANS and not self._in_pipeline
        query = self._question() if is_open and self._operation.only_commits else None
        answer = await self._ask_in_block(query, run) if query else None
        if answer != UNWRITTEN:
            self._writers |= self._readers
            self._has_stray |= self._has_stray_reader
            self._is_written |= query is not None
        elif not self._is_written:
            self._give(None)  # A function may be a retry that has found its write done.
            self._forget()
        self._forget_readers()
        return self._ticketer.ticket_in(answer)

    def _question(self) -> bytes | None:
        if not self._writers:
            return WHETHER_WRITTEN
        return self._ticketer.question(is_written=self._is_written, changed_rows=self._has_changed_rows)

    async def _ask_in_block(self, query: bytes, run: Run) -> str | None:
        """Raises only what the COMMIT itself could have met: a broken connection, a cancellation or an interrupt."""
        try:
            self._is_asking = True
            answer = await self._ask_or_retreat(query)
            self._is_asking = False
            return answer
        except BaseException as error:
            if not isinstance(error, GeneratorExit) and await self._undo():
                self._is_asking = False
                await run()
            else:
                self._give_up()
            self._forget()
            raise

    async def _ask_or_retreat(self, query: bytes) -> str | None:
        began = monotonic()
        try:  # Only a ticket can wait for a lock.
            return await self._own.ask(query, inf if query == WHETHER_WRITTEN else self._terms.timeout)
        except Exception as error:
            if is_interrupt(error) or self._own.is_broken:
                raise
            took = monotonic() - began
            await self._own.finish()
            try:
                statement_timeout = float(await self._own.ask(_RETREAT, inf) or 0)
            except psycopg.errors.InvalidSavepointSpecification:
                raise psycopg.errors.QueryCanceled("the commit was cancelled, and has been rolled back") from error
            if isinstance(error, psycopg.errors.QueryCanceled) and not 0 < statement_timeout <= took:
                raise  # It was meant for the COMMIT, which might otherwise wait for replicas without limit.
            return None

    def _give_up(self) -> None:
        """Left open, the transaction could swallow the application's next writes, or roll back without saying so."""
        if not self._own.is_broken:
            self._pgconn.finish()
        self._own.unfinished = self._is_asking = False

    async def _undo(self) -> bool:
        try:
            await self._own.finish(self._terms.timeout)
            if self._own.unfinished:
                return False
            await self._own.ask(_UNDO, self._terms.timeout)
        except Exception as error:
            if is_interrupt(error):
                raise
            return False
        return True

    def _succeeded(self, ticket: str | None) -> bool:
        """Notes that the operation has ended well, and returns whether a token is due."""
        if not self._writers and not self._has_stray:
            return False
        operation, status = self._operation, self._pgconn.transaction_status
        if self._in_pipeline and not operation.ends_pipeline:
            # A pipeline commits when it syncs, and takes no simple query until it ends.
            if self._commit_is_piped or not operation.is_statement:
                self._give(None)
        elif status == TransactionStatus.UNKNOWN:
            self._failed()
        elif status != TransactionStatus.IDLE:
            if operation.commits or self._commit_is_piped:  # As by COMMIT AND CHAIN.
                self._give(None)
        elif operation.rolls_back:
            self._forget()
        elif ticket and not self._own.notices.wait_was_cancelled:
            self._give(ticket)
            self._forget()
        else:
            return self._in_pipeline or not self._pgconn.pipeline_status
        return False

    def _failed(self) -> None:
        """Notes that the operation has raised. It may still have committed, as a procedure or a broken COMMIT can."""
        status = self._pgconn.transaction_status
        if status not in _IN_BLOCK or self._operation.commits or self._in_pipeline:
            self._give(None)
        if status in (TransactionStatus.IDLE, TransactionStatus.UNKNOWN) and not self._in_pipeline:
            self._forget()

    async def _after_commit(self) -> None:
        """Gives the writers a token for all that the connection has committed, or else the strict part."""
        token = None
        try:
            if self._writers:
                token = await self._take_token(self._terms.timeout)
                self._give(token)
        except Exception as error:
            if is_interrupt(error):
                raise
            _log.info("a committed write got no token, so its session reads strictly for 2 s: %r", error)
        if not token or self._pooled:  # A pooler may have sent our query to another server than the one that committed.
            self._give(None)
        self._forget()
        self._own.hand_on_notifications()

    async def _take_token(self, timeout: float) -> str:
        if self._operation.ends_pipeline and (pipeline := self._operation.ends_pipeline()):
            # psycopg would leave pipeline mode next, and raise an error if our query were still running.
            pipeline._exit(None)
            pipeline._exit = lambda _: None
        if self._pooled is None:  # A pooler makes up the process id that it tells its clients.
            self._pooled = await self._own.ask(_BACKEND_PID, timeout) != str(self._pgconn.backend_pid)
        self._own.notices.wait_was_cancelled = False
        try:
            token = await self._own.ask(self._token_query, timeout)
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            if "synchronous_commit" not in str(error) or self._token_query == _DURABLE_TOKEN:
                raise
            self._token_query = _DURABLE_TOKEN
            token = await self._own.ask(self._token_query, timeout)
        if self._own.notices.wait_was_cancelled:
            raise _NoTokenError("the wait for a replica was cancelled")
        if not token:
            raise _NoTokenError("freshet.token() gave no value")
        return token

    def _give(self, token: str | None) -> None:
        if self._has_stray:
            note_stray()
        for tokens in self._writers:
            if token is None:
                tokens.add_strict_part()
                continue
            tokens.add(token)
            if self._terms.grown:
                self._terms.grown(tokens)

    def _forget(self) -> None:
        self._writers.clear()
        self._has_stray = self._is_written = self._has_changed_rows = False
        self._counter = None

    def _forget_readers(self) -> None:
        self._readers.clear()
        self._has_stray_reader = False
