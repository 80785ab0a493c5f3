"""Tells what an operation of psycopg does.

Operations are told apart by psycopg's private names. One that is not recognized counts as a write that may commit,
so a release that renames them costs tokens and strict reads, but no promise.
"""

import inspect
import weakref
from collections.abc import Iterable
from functools import lru_cache
from typing import Any, NamedTuple

import psycopg
from psycopg import sql
from psycopg.abc import PQGen

from ._interrupts import is_interrupt
from ._statements import counts_changes, is_plain_commit, is_query, is_write, may_commit, may_write

_MAX_REMEMBERED_BYTES = 8 << 10

_STATEMENTS = {"_execute_gen", "_executemany_gen_pipeline", "_executemany_gen_no_pipeline", "_stream_send_gen"}
_STATEMENTS |= {"_declare_gen", "_start_copy_gen"}
ENDINGS = {"_commit_gen", "_rollback_gen"}
SETTERS = {"_set_autocommit_gen", "_set_isolation_level_gen", "_set_read_only_gen", "_set_deferrable_gen"}
_PLUMBING = {"_enter_gen", "_sync_gen", "_fetch_gen", "_scroll_gen", "_close_gen", "_stream_fetchone_gen", "notifies"}
_PLUMBING |= {"copy_to", "copy_end", "_read_gen", "_read_row_gen", "_end_copy_out_gen", "_tpc_begin_gen"}

Connection = psycopg.Connection[Any] | psycopg.AsyncConnection[Any]
Counter = weakref.ref[psycopg.Cursor[Any] | psycopg.AsyncCursor[Any]]


class Operation(NamedTuple):
    is_statement: bool = False
    is_query: bool = False
    """However it looks, it may write through a view, an operator or a function."""
    may_write: bool = False
    is_write: bool = False
    counts_changes: bool = False
    counter: Counter | None = None
    """The cursor whose rowcount will say how many rows it has changed."""
    commits: bool = False
    """It may commit a transaction block."""
    only_commits: bool = False
    """It commits a transaction block, and does nothing else."""
    rolls_back: bool = False
    ends_pipeline: weakref.ref[Any] | None = None
    """The pipeline whose outermost block it leaves."""


def name_of(gen: PQGen[object]) -> str:
    return getattr(gen, "__name__", "")


def describe(gen: PQGen[object], connection: Connection) -> Operation:
    name = name_of(gen)
    if name in _PLUMBING or name in SETTERS:
        return Operation()
    if name in ENDINGS:
        commits = name == "_commit_gen"
        return Operation(commits=commits, only_commits=commits, rolls_back=not commits)
    arguments = inspect.getgeneratorlocals(gen) if inspect.isgenerator(gen) else {}
    owner = arguments.get("self")
    if name == "_exit_gen" and isinstance(owner, psycopg.Pipeline | psycopg.AsyncPipeline):
        is_outermost = getattr(owner, "level", None) == 1 and hasattr(owner, "_exit")
        return Operation(ends_pipeline=weakref.ref(owner) if is_outermost else None)
    if name == "_exit_gen" and isinstance(owner, psycopg.Transaction | psycopg.AsyncTransaction):
        rolls_back = bool(arguments.get("exc_val")) or owner.force_rollback
        commits = not rolls_back and getattr(owner, "_outer_transaction", True)
        return Operation(commits=commits, only_commits=commits, rolls_back=rolls_back)
    text = _text(arguments.get("query", arguments.get("statement")), connection) if name in _STATEMENTS else None
    if text is None:
        return Operation(may_write=True, is_write=True, commits=True)
    operation = _remembered_statement(text) if len(text) < _MAX_REMEMBERED_BYTES else _statement(text)
    if operation.counts_changes and isinstance(owner, psycopg.Cursor | psycopg.AsyncCursor):
        return operation._replace(counter=weakref.ref(owner))
    return operation


def _statement(text: str) -> Operation:
    return Operation(
        is_statement=True,
        is_query=is_query(text),
        may_write=may_write(text),
        is_write=is_write(text),
        counts_changes=counts_changes(text),
        commits=may_commit(text),
        only_commits=is_plain_commit(text),
        rolls_back=text.strip("; \n").lower() == "rollback",
    )


_remembered_statement = lru_cache(512)(_statement)


def _text(query: object, connection: Connection) -> str | None:
    if isinstance(query, sql.Composable):
        try:
            query = query.as_bytes(connection)
        except Exception as error:  # The statement itself will say what is wrong with it.
            if is_interrupt(error):
                raise
    if isinstance(query, bytes):
        return query.decode("latin-1")
    if isinstance(query, Iterable) and hasattr(query, "interpolations"):  # A t-string.
        pieces = [piece if isinstance(piece, str) else _interpolated(piece, connection) for piece in query]
        return None if None in pieces else "".join(filter(None, pieces))
    return query if isinstance(query, str) else None


def _interpolated(piece: Any, connection: Connection) -> str | None:
    """Only the format q brings SQL. A name may be any function's."""
    if piece.format_spec == "q" or isinstance(piece.value, sql.Composable):
        return _text(piece.value, connection)
    return '"name"' if piece.format_spec == "i" else "$1"
