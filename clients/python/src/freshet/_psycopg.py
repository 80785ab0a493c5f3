"""Wraps psycopg 3's connections, and what hands them out.

Everything that psycopg does on a connection is a generator which it hands to the connection's wait method, blocking
or not. The wrapper replaces only that method.
"""

import inspect
import weakref
from importlib import import_module
from typing import Any

import psycopg
from psycopg.abc import PQGen

from ._commits import Commits, Terms
from ._operations import Connection


def wrap(target: Any, terms: Terms) -> None:
    if hasattr(target, "_freshet"):
        return
    # A tracer hands out a proxy, whose methods are still the connection's.
    connection = getattr(getattr(target, "add_notice_handler", None), "__self__", None)
    modules = {kind.__module__ for kind in target.__class__.__mro__}
    if isinstance(connection, psycopg.Connection | psycopg.AsyncConnection):
        _wrap_connection(connection, terms)
    elif any(module.startswith("psycopg_pool") for module in modules):
        _wrap_pool(target, terms)
    elif any(module.startswith("sqlalchemy.") for module in modules) and hasattr(target, "raw_connection"):
        _wrap_engine(getattr(target, "sync_engine", target), terms)
    else:
        raise TypeError(
            "freshet: wrap takes a connection or a pool of psycopg 3, an engine of SQLAlchemy or django.db.connections,"
            f" and no {type(target).__module__}.{type(target).__qualname__}"
        )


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

    pool.getconn = agetconn if inspect.iscoroutinefunction(inner) else getconn
    pool._freshet = True


def _wrap_engine(engine: Any, terms: Terms) -> None:
    """Covers the connections that are already in the engine's pool, and those that are already out of it."""
    if engine.driver != "psycopg":
        raise TypeError(f"freshet: the engine's driver must be psycopg 3, and not {engine.driver}")
    listen = import_module("sqlalchemy.event").listen
    listen(engine, "checkout", lambda _, record, __: wrap(record.driver_connection, terms))
    listen(engine, "before_cursor_execute", lambda user, *_: wrap(user.connection.driver_connection, terms))
    engine._freshet = True


def _wrap_connection(connection: Connection, terms: Terms) -> None:
    # With a cycle, a connection that the application drops would keep its locks until the collector ran.
    this: Any = weakref.proxy(connection)
    inner: Any = type(connection).wait
    commits = Commits(this, terms)

    def wait(gen: PQGen[object], *args: Any, **kwargs: Any) -> object:
        if not commits.is_concerned:
            return inner(this, gen, *args, **kwargs)

        async def run() -> object:
            return inner(this, gen, *args, **kwargs)

        try:
            commits.around(gen, run).send(None)
        except StopIteration as stop:
            return stop.value
        raise AssertionError("a blocking connection's coroutine has suspended")

    async def await_(gen: PQGen[object], *args: Any, **kwargs: Any) -> object:
        if not commits.is_concerned:
            return await inner(this, gen, *args, **kwargs)
        return await commits.around(gen, lambda: inner(this, gen, *args, **kwargs))

    vars(connection).update(wait=wait if isinstance(connection, psycopg.Connection) else await_, _freshet=commits)
