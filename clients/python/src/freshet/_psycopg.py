"""Gives sessions the tokens of their writes through psycopg 3.

Everything that psycopg does on a connection is a generator which it hands to the connection's wait method, blocking
or not. The wrapper replaces only that method, and runs each such operation as it is, so each has its own result or
error, whatever becomes of the token. A ticket is asked for just before an explicit COMMIT, in a savepoint, where a
failure cannot undo the write. Otherwise a token is asked for after the commit, on an idle connection. Both go through
libpq, where no cursor can notice. A session that can have neither gets the strict part.

Operations are told apart by psycopg's private names. One that is not recognized counts as a write that may commit,
so a release that renames them costs tokens and strict reads, but no promise.
"""

import asyncio
import inspect
import logging
import selectors
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import lru_cache
from time import monotonic
from typing import Any, NamedTuple

import psycopg
from psycopg import generators, sql, waiting
from psycopg.abc import PQGen
from psycopg.pq import ExecStatus, TransactionStatus
from psycopg.pq.abc import PGresult

from ._statements import is_plain_commit, may_commit, may_write
from ._tokens import Tokens, current

_log = logging.getLogger("freshet")

_TICKET = b"SAVEPOINT freshet_commit; "
_TICKET += b"SELECT CASE WHEN pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL THEN freshet.try_ticket() END"
"""A transaction that has not written gets none, since its commit would then wait for replicas."""
_RETREAT = b"ROLLBACK TO freshet_commit"
_PATIENCE = 16
"""A connection that has had so many commits in a row with no ticket asks only at every so many, to save round trips."""
_TOKEN = b"SELECT freshet.token()"
_DURABLE_TOKEN = b"SET LOCAL synchronous_commit = on; " + _TOKEN
"""Under synchronous_commit = off, this waits until the commit is durable. No read would show it sooner."""
_BACKEND_PID = b"SELECT pg_catalog.pg_backend_pid()"

_MAX_REMEMBERED_BYTES = 8 << 10

_STATEMENTS = {"_execute_gen", "_executemany_gen_pipeline", "_executemany_gen_no_pipeline", "_stream_send_gen"}
_STATEMENTS |= {"_declare_gen", "_start_copy_gen"}
_ENDINGS = {"_commit_gen", "_rollback_gen"}
_SETTERS = {"_set_autocommit_gen", "_set_isolation_level_gen", "_set_read_only_gen", "_set_deferrable_gen"}
_PLUMBING = {"_enter_gen", "_sync_gen", "_fetch_gen", "_scroll_gen", "_close_gen", "_stream_fetchone_gen", "notifies"}
_PLUMBING |= {"copy_to", "copy_end", "_read_gen", "_read_row_gen", "_end_copy_out_gen", "_tpc_begin_gen"}

_Connection = psycopg.Connection[Any] | psycopg.AsyncConnection[Any]


@dataclass
class Terms:
    timeout: float
    """How long a statement's result may wait for its token."""
    grown: Callable[[Tokens], None] | None = None
    """Called when a session has been given a token."""


class _Operation(NamedTuple):
    is_statement: bool = False
    writes: bool = False
    commits: bool = False
    """It may commit a transaction block."""
    only_commits: bool = False
    """It commits a transaction block, and does nothing else."""
    rolls_back: bool = False
    ends_pipeline: weakref.ref[Any] | None = None
    """The pipeline whose outermost block it leaves."""


class _NoTokenError(Exception):
    pass


def wrap(target: object, terms: Terms) -> None:
    if isinstance(target, psycopg.Connection | psycopg.AsyncConnection):
        if not hasattr(target, "_freshet"):
            _wrap_connection(target, terms)
    elif any(kind.__module__.startswith("psycopg_pool") for kind in type(target).__mro__):
        _wrap_pool(target, terms)
    else:
        raise TypeError("freshet: wrap takes a connection or a pool of psycopg 3, or django.db.connections")


def _wrap_pool(pool: Any, terms: Terms) -> None:
    inner = pool.getconn

    def getconn(*args: Any, **kwargs: Any) -> object:
        connection = inner(*args, **kwargs)
        wrap(connection, terms)
        return connection

    async def agetconn(*args: Any, **kwargs: Any) -> object:
        connection = await inner(*args, **kwargs)
        wrap(connection, terms)
        return connection

    if not hasattr(pool, "_freshet"):
        pool._freshet = True
        pool.getconn = agetconn if inspect.iscoroutinefunction(inner) else getconn


def _wrap_connection(connection: _Connection, terms: Terms) -> None:
    # With a cycle, a connection that the application drops would keep its locks until the collector ran.
    this: Any = weakref.proxy(connection)
    inner: Any = type(connection).wait
    watch = _Watch(this, terms)

    def wait(gen: PQGen[object], *args: Any, **kwargs: Any) -> object:
        if watch.shields(gen):
            return None
        if watch.abandoned:
            inner(this, watch.drain())
        gen = watch.begin(gen)
        try:
            result = inner(this, gen, *args, **kwargs)
            if watch.succeeded():
                with watch.taking_token():
                    _run(watch.take_token(), this.pgconn.socket, terms.timeout)
        except BaseException:
            watch.failed()
            raise
        return result

    async def await_(gen: PQGen[object], *args: Any, **kwargs: Any) -> object:
        if watch.shields(gen):
            return None
        if watch.abandoned:
            await inner(this, watch.drain())
        gen = watch.begin(gen)
        try:
            result = await inner(this, gen, *args, **kwargs)
            if watch.succeeded():
                with watch.taking_token():
                    taking = waiting.wait_async(watch.take_token(), this.pgconn.socket, interval=terms.timeout)
                    await asyncio.wait_for(taking, terms.timeout)
        except BaseException:
            watch.failed()
            raise
        return result

    connection.add_notice_handler(watch.notice)
    vars(connection).update(_freshet=watch, wait=wait if isinstance(connection, psycopg.Connection) else await_)


def _name(gen: PQGen[object]) -> str:
    return getattr(gen, "__name__", "")


def _describe(gen: PQGen[object], connection: _Connection) -> _Operation:
    name = _name(gen)
    if name in _PLUMBING or name in _SETTERS:
        return _Operation()
    if name in _ENDINGS:
        commits = name == "_commit_gen"
        return _Operation(commits=commits, only_commits=commits, rolls_back=not commits)
    arguments = inspect.getgeneratorlocals(gen) if inspect.isgenerator(gen) else {}
    owner = arguments.get("self")
    if name == "_exit_gen" and isinstance(owner, psycopg.Pipeline | psycopg.AsyncPipeline):
        is_outermost = getattr(owner, "level", None) == 1 and hasattr(owner, "_exit")
        return _Operation(ends_pipeline=weakref.ref(owner) if is_outermost else None)
    if name == "_exit_gen" and isinstance(owner, psycopg.Transaction | psycopg.AsyncTransaction):
        rolls_back = bool(arguments.get("exc_val")) or owner.force_rollback
        commits = not rolls_back and getattr(owner, "_outer_transaction", True)
        return _Operation(commits=commits, only_commits=commits, rolls_back=rolls_back)
    text = _text(arguments.get("query", arguments.get("statement")), connection) if name in _STATEMENTS else None
    if text is None:
        return _Operation(writes=True, commits=True)
    return _remembered_statement(text) if len(text) < _MAX_REMEMBERED_BYTES else _statement(text)


def _statement(text: str) -> _Operation:
    rolls_back = text.strip("; \n").lower() == "rollback"
    return _Operation(
        is_statement=True,
        writes=may_write(text),
        commits=may_commit(text),
        only_commits=is_plain_commit(text),
        rolls_back=rolls_back,
    )


_remembered_statement = lru_cache(512)(_statement)


def _text(query: object, connection: _Connection) -> str | None:
    if isinstance(query, sql.Composable):
        with suppress(Exception):  # The statement itself will say what is wrong with it.
            query = query.as_bytes(connection)
    if isinstance(query, bytes):
        return query.decode("latin-1")
    return query if isinstance(query, str) else None


class _Watch:
    """Follows one connection's transactions."""

    def __init__(self, connection: _Connection, terms: Terms) -> None:
        self._connection = connection
        self._pgconn = connection.pgconn
        self._terms = terms
        self._writers: set[Tokens] = set()
        """The sessions that may have written, and have no token for it yet."""
        self._operation = _Operation()
        self._in_pipeline = False
        """Whether the operation began in pipeline mode."""
        self._commit_is_piped = False
        """The pipeline has been given a COMMIT, whose result may come with any later operation."""
        self._pooled: bool | None = None
        self._token_query = _TOKEN
        self._ticket: str | None = None
        """That of the transaction which the operation commits."""
        self._commits_with_no_ticket = 0
        self._wait_was_cancelled = False
        self.abandoned = False
        """A query of ours has not ended: it is late, or the connection broke during it."""

    def shields(self, gen: PQGen[object]) -> bool:
        """Whether to skip an operation that would have sent nothing, had our query not left the connection busy.

        Frameworks commit again or restore autocommit after a commit, and would report a failure as the commit's.
        """
        if not self.abandoned:
            return False
        is_broken = self._pgconn.transaction_status == TransactionStatus.UNKNOWN
        return _name(gen) in _ENDINGS or (is_broken and _name(gen) in _SETTERS)

    def drain(self) -> PQGen[None]:
        with suppress(psycopg.Error):  # The application's operation will find the connection broken.
            yield from generators.execute(self._pgconn)
        self.abandoned = False

    def begin(self, gen: PQGen[object]) -> PQGen[object]:
        """Notes an operation that is about to run, and returns what is to run in its place."""
        self._ticket = None
        session = current.get()
        if session is None and not self._writers:
            return gen
        self._operation = _describe(gen, self._connection)
        self._in_pipeline = bool(self._pgconn.pipeline_status)
        self._commit_is_piped = self._in_pipeline and (self._commit_is_piped or self._operation.commits)
        if session and self._operation.writes:
            self._writers.add(session)
        return self._with_ticket(gen) if self._wants_ticket() else gen

    def _wants_ticket(self) -> bool:
        is_open = self._pgconn.transaction_status == TransactionStatus.INTRANS and not self._in_pipeline
        if not (self._writers and self._operation.only_commits and is_open):
            return False
        misses = self._commits_with_no_ticket
        self._commits_with_no_ticket += 1
        return misses < _PATIENCE or misses % _PATIENCE == 0

    def _with_ticket(self, commit: PQGen[object]) -> PQGen[object]:
        failure: Exception | None = None
        try:
            self._ticket = _value_of((yield from self._execute(_TICKET)))
        except psycopg.Error as error:
            try:
                _value_of((yield from self._execute(_RETREAT)))
            except psycopg.Error:
                failure = error
        if self._ticket:
            self._commits_with_no_ticket = 0
        self._wait_was_cancelled = False
        result = yield from commit
        if failure:  # The attempt has spoiled the transaction, so the COMMIT has rolled back without saying so.
            raise failure
        return result

    def succeeded(self) -> bool:
        """Notes that the operation has ended well, and returns whether a token is due."""
        if not self._writers:
            return False
        operation, status = self._operation, self._pgconn.transaction_status
        if self._in_pipeline and not operation.ends_pipeline:
            # A pipeline commits when it syncs, and takes no simple query until it ends.
            if self._commit_is_piped or not operation.is_statement:
                self._give(None)
        elif status == TransactionStatus.UNKNOWN:
            self.failed()
        elif status != TransactionStatus.IDLE:
            if operation.commits or self._commit_is_piped:  # As by COMMIT AND CHAIN.
                self._give(None)
        elif operation.rolls_back:
            self._writers.clear()
        elif self._ticket and not self._wait_was_cancelled:
            self._give(self._ticket)
            self._writers.clear()
        else:
            return self._in_pipeline or not self._pgconn.pipeline_status
        return False

    def failed(self) -> None:
        """Notes that the operation has raised. It may still have committed, as a procedure or a broken COMMIT can."""
        if not self._writers:
            return
        status = self._pgconn.transaction_status
        block_is_open = status in (TransactionStatus.INTRANS, TransactionStatus.INERROR)
        if not block_is_open or self._operation.commits or self._in_pipeline:
            self._give(None)
        if status in (TransactionStatus.IDLE, TransactionStatus.UNKNOWN) and not self._in_pipeline:
            self._writers.clear()

    @contextmanager
    def taking_token(self) -> Iterator[None]:
        """Gives the strict part if take_token fails or is late.

        A late query is left running, since to cancel it could cancel the application's next statement instead.
        """
        try:
            yield
        except (psycopg.Error, _NoTokenError, OSError, asyncio.TimeoutError) as error:
            _log.info("a committed write got no token, so its session reads strictly for 2 s: %r", error)
            self._give(None)
        self._writers.clear()

    def notice(self, notice: psycopg.errors.Diagnostic) -> None:
        # When a wait for replicas is cancelled, PostgreSQL reports success with only this warning.
        if notice.source_file == "syncrep.c":
            self._wait_was_cancelled = True

    def _give(self, token: str | None) -> None:
        for tokens in self._writers:
            if token is None:
                tokens.add_strict_part()
                continue
            tokens.add(token)
            if self._terms.grown:
                self._terms.grown(tokens)

    def take_token(self) -> PQGen[None]:
        """Gives the writers a token for all that the connection has committed."""
        if self._operation.ends_pipeline and (pipeline := self._operation.ends_pipeline()):
            # psycopg would leave pipeline mode next, and raise an error if our query were still running.
            pipeline._exit(None)
            pipeline._exit = lambda _: None
        if self._pooled is None:  # A pooler makes up the process id that it tells its clients.
            self._pooled = (yield from self._ask(_BACKEND_PID)) != str(self._pgconn.backend_pid)
        self._wait_was_cancelled = False
        try:
            token = yield from self._ask(self._token_query)
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            if "synchronous_commit" not in str(error) or self._token_query == _DURABLE_TOKEN:
                raise
            self._token_query = _DURABLE_TOKEN
            token = yield from self._ask(self._token_query)
        if self._wait_was_cancelled:
            raise _NoTokenError("the wait for a replica was cancelled")
        self._give(token)
        if self._pooled:  # It may have sent the token's query to another server than the one that committed.
            self._give(None)

    def _ask(self, query: bytes) -> PQGen[str]:
        """Runs a query of our own after a commit, which has one value."""
        self.abandoned = True
        result = yield from self._execute(query)
        self.abandoned = self._pgconn.transaction_status != TransactionStatus.IDLE
        if not (value := _value_of(result)):
            raise _NoTokenError(f"{query.decode()} gave no value")
        return value

    def _execute(self, query: bytes) -> PQGen[PGresult]:
        self._pgconn.send_query(query)
        return (yield from generators.execute(self._pgconn))[-1]


def _value_of(result: PGresult) -> str | None:
    if result.status not in (ExecStatus.TUPLES_OK, ExecStatus.COMMAND_OK):
        raise psycopg.errors.error_from_result(result)
    value = result.get_value(0, 0) if result.ntuples else None
    return bytes(value).decode("latin-1") if value else None


def _run(gen: PQGen[None], socket: int, timeout: float) -> None:
    """Runs an operation of ours. The blocking wait of psycopg has no timeout."""
    deadline = monotonic() + timeout
    with selectors.PollSelector() as selector, suppress(StopIteration):
        selector.register(socket, next(gen))
        while ready := selector.select(deadline - monotonic()):
            selector.modify(socket, gen.send(ready[0][1]))
        raise TimeoutError
