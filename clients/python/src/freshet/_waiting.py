"""How threads and event loops wait for their calls. They share one dispatcher, and so one link to each node.

A caller polls the sockets itself, since to be woken by a thread of ours would make a read a third dearer.
"""

import asyncio
import threading
from contextlib import suppress
from itertools import count
from time import monotonic

from ._calls import Batch, Call
from ._dispatch import SWEEP, Dispatcher
from ._link import Options

_UPKEEP = 0.1
_PING_EVERY_UPKEEPS = 3
_GRACE = 1.0
"""A call ends by its deadline, unless a signal handler raised during a turn. Its caller waits this much longer."""


class Engine:
    """One process's connections to a cluster."""

    def __init__(self, options: Options) -> None:
        self.dispatcher = Dispatcher(options)
        self._lock = self.dispatcher.lock
        self._select = self.dispatcher.cluster.selector.select
        self._leader: Batch | None = None
        """The batch of the one thread that polls for all threads."""
        self._followers: dict[Batch, threading.Lock] = {}
        """The other threads' batches. Each thread sleeps on its lock until its batch has ended, or it is to lead."""
        self._loops: dict[asyncio.AbstractEventLoop, _LoopPoller] = {}
        self._closed = threading.Event()

    def start(self, *, wait: bool) -> None:
        threading.Thread(target=self._keep_up, name="freshet-upkeep", daemon=True).start()
        with self._lock:
            self.dispatcher.cluster.dial(monotonic())
            if wait:
                self.dispatcher.cluster.await_nodes()

    def close(self) -> None:
        self._closed.set()
        with self._lock:
            self.dispatcher.close()

    def wait(self, calls: list[Call]) -> None:
        """Blocks until the calls of one batch have ended."""
        batch, dispatcher = calls[0].batch, self.dispatcher
        limit = batch.deadline + _GRACE
        gate = None
        try:
            with self._lock:
                dispatcher.submit(calls)
                # While a link owes a reply, followers' gets gather. The leader writes them when that reply comes.
                dispatcher.flush(only_idle=self._leader is not None)
                if self._leader is None:
                    self._leader = batch
                elif batch.left:
                    gate = self._followers[batch] = threading.Lock()
                    gate.acquire()
                    batch.wake = self._wake_follower
            if gate:
                gate.acquire(timeout=max(limit - monotonic(), 0))
            while batch.left and (now := monotonic()) < limit:
                ready = self._select(SWEEP)
                with self._lock:
                    dispatcher.turn(ready, now)
        finally:
            with self._lock:
                self._followers.pop(batch, None)
                if self._leader is batch:
                    self._leader = next(reversed(self._followers), None)
                    if self._leader:
                        self._wake_follower(self._leader)

    def _wake_follower(self, batch: Batch) -> None:
        if gate := self._followers.pop(batch, None):
            gate.release()

    def ended(self, calls: list[Call]) -> "asyncio.Future[None]":
        """Returns a future of the running loop, which is done when the calls of one batch have ended."""
        loop = asyncio.get_running_loop()
        with self._lock:
            poller = self._loops.get(loop)
            if poller is None or not poller.polling:
                self._loops = {other: each for other, each in self._loops.items() if each.polling}
                poller = self._loops[loop] = _LoopPoller(loop, self.dispatcher)
            return poller.submit(calls)

    def _keep_up(self) -> None:
        """Redials, and pings each node, which keeps its health and its clock known while nobody reads."""
        cluster = self.dispatcher.cluster
        for upkeeps in count():
            if self._closed.wait(_UPKEEP):
                return
            with self._lock:
                now = monotonic()
                if cluster.open:
                    cluster.dial(now)
                if self._leader is None:
                    self.dispatcher.turn(self._select(0), now)
                if upkeeps % _PING_EVERY_UPKEEPS == 0:
                    for link in cluster.links:
                        link.ping(now)
                    self.dispatcher.flush()


class _LoopPoller:
    """Has one event loop poll the sockets, until a sweep finds that none of its tasks waits."""

    def __init__(self, loop: asyncio.AbstractEventLoop, dispatcher: Dispatcher) -> None:
        self._loop = loop
        self._dispatcher = dispatcher
        self._selector = dispatcher.cluster.selector
        self._thread = threading.get_ident()
        self._futures: dict[Batch, asyncio.Future[None]] = {}
        self._flushing = False
        self._resting = False
        # An epoll or a kqueue is readable when any of its sockets is.
        self._descriptor: int = self._selector.fileno()  # type: ignore[attr-defined,unused-ignore]
        loop.add_reader(self._descriptor, self._turn)
        loop.call_later(SWEEP, self._tick)

    @property
    def polling(self) -> bool:
        return not self._resting and not self._loop.is_closed()

    def submit(self, calls: list[Call]) -> "asyncio.Future[None]":
        batch = calls[0].batch
        self._dispatcher.submit(calls)
        # The gets of one turn of the loop share a packet, though a lone one does not wait for the turn to end.
        if not self._flushing and self._dispatcher.flush(only_idle=True):
            self._flushing = True
            self._loop.call_soon(self._flush)
        future = self._loop.create_future()
        if batch.left:
            self._futures[batch] = future
            self._thread = threading.get_ident()
            batch.wake = self._wake
        else:
            future.set_result(None)
        return future

    def _wake(self, batch: Batch) -> None:
        if (future := self._futures.pop(batch, None)) is None:
            return
        if threading.get_ident() == self._thread and self._loop.is_running():
            _resolve(future)
        else:
            with suppress(RuntimeError):  # The loop has been closed.
                self._loop.call_soon_threadsafe(_resolve, future)

    def _flush(self) -> None:
        with self._dispatcher.lock:
            self._flushing = False
            self._dispatcher.flush()

    def _turn(self) -> None:
        with self._dispatcher.lock:
            now = monotonic()
            self._dispatcher.turn(self._selector.select(0), now)

    def _tick(self) -> None:
        if not self._futures:
            self._resting = True
            self._loop.remove_reader(self._descriptor)
            return
        self._loop.call_later(SWEEP, self._tick)
        self._turn()
        with self._dispatcher.lock:
            oldest = next(iter(self._futures), None)
            if oldest and monotonic() > oldest.deadline + _GRACE:
                self._wake(oldest)


def _resolve(future: "asyncio.Future[None]") -> None:
    if not future.done():  # Its task may have been cancelled.
        future.set_result(None)
