import ssl
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager, suppress
from time import monotonic
from typing import Any, TypeVar

from . import _wire as wire
from ._calls import renewed
from ._cell import Cell
from ._cluster import Known
from ._errors import ClosedError, FreshetError, InvalidError, UnavailableError
from ._interrupts import is_interrupt
from ._link import Options, split_address
from ._owner import RetiredError, start_thread
from ._reads import Steps, astray, read, shorten
from ._requests import is_adrift
from ._rows import Row
from ._session import Session, checked, new_session
from ._snapshot import read_snapshot
from ._tokens import Tokens, current
from ._waiting import Engine
from ._watch import Watch
from ._watcher import Watcher

T = TypeVar("T")
E = TypeVar("E", bound=Engine)

DEFAULT_TIMEOUT = 1.0
_MAX_TIMEOUT = 1e6


def connect(
    addrs: str | Iterable[str],
    *,
    password: str | None = None,
    tls: bool | ssl.SSLContext = False,
    zone: str | None = None,
    timeout: float = DEFAULT_TIMEOUT,
    wait: bool = True,
    background: bool = False,
) -> "Cache":
    """Connects to a cluster, and from then on reconnects by itself. Make one cache for the process.

    addrs: some nodes' listen addresses, as host:port. The rest are learned from them.
    password: the nodes' auth.read secret.
    tls: True to trust the system's authorities, or a context.
    zone: this process's zone, whose nodes are preferred.
    timeout: how many seconds a read may take, and a write may wait for its token.
    wait: whether to block until a node answers, and fail if none does. Otherwise the first read connects.
    background: whether this cache's misses go after all others, as those of a scan or an export should.
    """
    listed = (addrs,) if isinstance(addrs, str) else tuple(addrs)
    if not listed:
        raise InvalidError('addrs must list some nodes, such as ["127.0.0.1:7400"]')
    for addr in listed:
        split_address(addr)
    context = ssl.create_default_context() if tls is True else tls or None
    cache = Cache(Options(listed, password, context, zone, background), _checked(timeout))
    if wait:
        try:
            cache._connect()
        except BaseException:
            cache.close()
            raise
    return cache


def _checked(timeout: float) -> float:
    if not isinstance(timeout, int | float) or not 0 < timeout < _MAX_TIMEOUT:
        raise InvalidError("timeout must be a positive number of seconds")
    return timeout


class Cache:
    """Threads, event loops and forked processes may share a cache. Its reads fail only with a FreshetError.

    A read reflects every write that was acknowledged more than 2 s before it. In a session, it also reflects the
    session's own writes. With strict=True, it reflects every earlier write, which takes a few milliseconds more.
    With causal=True, it reflects every transaction of the key's shard that the session's causal reads and snapshots
    have seen, and all earlier ones.
    """

    def __init__(self, options: Options, timeout: float) -> None:
        self._options = options
        self._timeout = timeout
        self._closed = False
        self._known = Known()
        self._engine: Cell[Engine | None] = Cell(None)
        self._watcher: Cell[Watcher | None] = Cell(None)

    def get(self, key: str, *, strict: bool = False, causal: bool = False, timeout: float | None = None) -> Row | None:
        """Returns a key's row, or None if there is none."""
        return _row(key, self._run(self._read((key,), strict, causal, timeout))[0])

    async def aget(
        self, key: str, *, strict: bool = False, causal: bool = False, timeout: float | None = None
    ) -> Row | None:
        """Is get for asyncio."""
        return _row(key, (await self._arun(self._read((key,), strict, causal, timeout)))[0])

    def get_many(
        self, keys: Iterable[str], *, strict: bool = False, causal: bool = False, timeout: float | None = None
    ) -> list[Any]:
        """Returns a row, a list or None for each key, or fails if any key does. It may show half a transaction."""
        return self._run(self._read(_keys(keys), strict, causal, timeout))

    async def aget_many(
        self, keys: Iterable[str], *, strict: bool = False, causal: bool = False, timeout: float | None = None
    ) -> list[Any]:
        """Is get_many for asyncio."""
        return await self._arun(self._read(_keys(keys), strict, causal, timeout))

    def get_snapshot(self, keys: Iterable[str], *, timeout: float | None = None) -> list[Any]:
        """Is get_many that shows each shard at one position in its log. In a session it is causal."""
        return self._run(self._snapshot(_keys(keys), timeout))

    async def aget_snapshot(self, keys: Iterable[str], *, timeout: float | None = None) -> list[Any]:
        """Is get_snapshot for asyncio."""
        return await self._arun(self._snapshot(_keys(keys), timeout))

    def get_list(
        self, key: str, *, strict: bool = False, causal: bool = False, timeout: float | None = None
    ) -> list[Row]:
        """Returns the rows of a table that is declared with `by`."""
        return _list(key, self._run(self._read((key,), strict, causal, timeout))[0])

    async def aget_list(
        self, key: str, *, strict: bool = False, causal: bool = False, timeout: float | None = None
    ) -> list[Row]:
        """Is get_list for asyncio."""
        return _list(key, (await self._arun(self._read((key,), strict, causal, timeout)))[0])

    def watch(self, key: str) -> Watch:
        """Yields a key's row or list now, and after each change, to `for` or `async for`. It may skip states.

        Within 2 s of a write, it has yielded that or a newer one, or a NotCurrentError. It begins from the caller's
        session.
        """
        return Watch(lambda: self._usable(self._watcher, Watcher), key, current.get(), self._shorten_later)

    def shard_of(self, key: str, *, timeout: float | None = None) -> int:
        """Returns the number of the shard to write a key's row to. It asks a node, and follows a move within 2 s."""
        return int(self._run(read((key,), wire.SHARD_OF, None, self._deadline(timeout)))[0])

    async def ashard_of(self, key: str, *, timeout: float | None = None) -> int:
        """Is shard_of for asyncio."""
        return int((await self._arun(read((key,), wire.SHARD_OF, None, self._deadline(timeout))))[0])

    def session(self, token: str = "") -> AbstractContextManager[Session]:
        """Runs a block, and the tasks that it starts, in a new session. A token resumes that one's session."""
        return new_session(checked(token))

    @property
    def current_session(self) -> Session | None:
        """The session of the calling code, if it has one."""
        tokens = current.get()
        return Session(tokens) if tokens else None

    def wrap(self, target: T) -> T:
        """Makes the target tell each session of its writes, and returns it.

        It is a psycopg 3 connection or pool, an SQLAlchemy engine, or django.db.connections.
        """
        from ._commits import Terms
        from ._psycopg import wrap

        terms = Terms(self._timeout, self._shorten_later)
        if type(target).__module__ == "django.db.utils":
            from .django import wrap_connections

            wrap_connections(terms)
        else:
            wrap(target, terms)
        return target

    def close(self) -> None:
        """Fails the waiting reads and the watches, and has this process's connections closed. It never blocks."""
        self._closed = True
        for engine in filter(None, [self._engine.value, self._watcher.value]):
            engine.retire()

    def __enter__(self) -> "Cache":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _read(self, keys: tuple[str, ...], strict: bool, causal: bool, timeout: float | None) -> Steps[list[Any]]:
        tokens = current.get()
        if causal and not tokens:
            raise InvalidError("a causal read needs a session")
        mode: wire.Mode = wire.STRICT if strict else wire.CAUSAL if causal else wire.SESSION if tokens else wire.BOUNDED
        if not is_adrift(tokens):
            return read(keys, mode, tokens, self._deadline(timeout))
        tokens = tokens or Tokens()
        if mode == wire.CAUSAL:
            tokens.add_strict_part()
        else:
            mode = wire.STRICT
        return astray(read(keys, mode, tokens, self._deadline(timeout)), tokens)

    def _snapshot(self, keys: tuple[str, ...], timeout: float | None) -> Steps[list[Any]]:
        tokens = current.get()
        if not is_adrift(tokens):
            return read_snapshot(keys, tokens, self._deadline(timeout))
        tokens = tokens or Tokens()
        tokens.add_strict_part()
        return astray(read_snapshot(keys, tokens, self._deadline(timeout)), tokens)

    def _deadline(self, timeout: float | None) -> float:
        return monotonic() + (self._timeout if timeout is None else _checked(timeout))

    def _run(self, steps: Steps[T]) -> T:
        try:
            calls = next(steps)
            while True:
                try:
                    self._usable(self._engine, Engine).wait(calls)
                except RetiredError:
                    if monotonic() < calls[0].batch.deadline or self._closed:
                        calls = renewed(calls)
                        continue
                calls = steps.send(list(calls[0].batch.outcomes))
        except StopIteration as stop:
            result: T = stop.value
            return result

    async def _arun(self, steps: Steps[T]) -> T:
        try:
            calls = next(steps)
            while True:
                with suppress(RetiredError):
                    await self._usable(self._engine, Engine).ended(calls)
                batch = calls[0].batch
                if batch.left and (monotonic() < batch.deadline or self._closed):
                    calls = renewed(calls)
                else:
                    calls = steps.send(list(batch.outcomes))
        except StopIteration as stop:
            result: T = stop.value
            return result

    def _connect(self) -> None:
        while True:
            with suppress(RetiredError):
                return self._usable(self._engine, Engine).connect()

    def _usable(self, cell: Cell[E | None], make: Callable[[Options, Known], E]) -> E:
        """Returns this process's engine, which is a new one after a fork or an interruption."""
        engine = cell.value
        if not self._closed and not (engine and engine.owner.usable):
            try:
                new = make(self._options, self._known)
            except OSError as error:  # The process has no descriptor left.
                if is_interrupt(error):
                    raise
                raise UnavailableError(f"cannot connect: {error}") from error
            engine = cell.update(lambda old: old if old and old.owner.usable else new)
        if self._closed or not engine:
            if engine:
                engine.retire()
            raise ClosedError("the cache has been closed")
        return engine

    def _shorten_later(self, tokens: Tokens) -> None:
        """Neither a write nor a watch waits for this."""

        def work() -> None:
            with suppress(FreshetError):
                self._run(shorten(tokens, self._deadline(None)))
                self._shorten_later(tokens)  # It may have grown meanwhile.

        try:
            if tokens.claim_shortening(self._timeout):
                start_thread(work)
        except RuntimeError as error:  # No thread can be started.
            if is_interrupt(error):
                raise


def _keys(keys: Iterable[str]) -> tuple[str, ...]:
    if isinstance(keys, str):
        raise InvalidError("give a list of keys, and not one key", keys)
    return tuple(keys)


def _row(key: str, value: Row | list[Row] | None) -> Row | None:
    if isinstance(value, list):
        raise InvalidError("the table has a list for each key; read it with get_list", key)
    return value


def _list(key: str, value: Row | list[Row] | None) -> list[Row]:
    if not isinstance(value, list):
        raise InvalidError("the table has one row for each key; read it with get", key)
    return value
