"""How threads and event loops wait for their calls. They share one dispatcher, and so one link to each node.

A caller polls the sockets itself, since to be woken by a thread of ours would make a read a third dearer.
"""

import asyncio
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from selectors import SelectorKey
from time import monotonic
from weakref import ref

from ._calls import Batch, Call
from ._cluster import Known
from ._dispatch import SWEEP, Dispatcher
from ._interrupts import is_interrupt
from ._link import Options
from ._owner import Owner, RetiredError, close_inherited, start_thread

UPKEEP = 0.1
_PING_EVERY_UPKEEPS = 3
_COMPANY = 0.2
"""How long connecting waits for the other nodes, once one has answered."""
_GRACE = 1.0
"""A call ends by its deadline, unless nobody takes a turn. Its caller waits this much longer."""


class Gate:
    """One thread sleeps here, once. A threading.Event would block its setter if an exception ended the sleep."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._lock.acquire()

    def sleep(self, timeout: float) -> None:
        self._lock.acquire(timeout=max(timeout, 0))

    def open(self) -> None:
        try:
            self._lock.release()
        except RuntimeError as error:  # It is open already.
            if is_interrupt(error):
                raise


class Engine:
    """One owner's connections to a cluster. Once that has retired, its methods raise RetiredError."""

    def __init__(self, options: Options, known: Known) -> None:
        self.owner = Owner()
        self.dispatcher = Dispatcher(options, known, self.owner)
        self._started = False
        self._upkeeps = 0
        self._leader: Batch | None = None
        """The batch of the one thread that polls for all threads."""
        self._leading_thread = 0
        self._led_at = 0
        """The count of upkeeps when the leader last showed that it was there."""
        self._followers: dict[Batch, Gate] = {}
        """The other threads' batches. Each thread sleeps until its batch has ended, or it is to lead."""
        self._pollers: dict[int, ref[_LoopPoller]] = {}
        """By their loops' ids. Only its loop keeps a poller, so a loop that is dropped is freed."""

    def start(self, life: Callable[[], None] | None = None) -> None:
        """Starts dialing, and the thread that does the upkeep, unless that is done. It is called under the lock."""
        if not self._started:
            self._started = True
            start_thread(self._live, life or self._keep_up)
            self.dispatcher.cluster.dial(monotonic())

    def connect(self) -> None:
        """Returns once a node has answered and the others have had a moment to."""
        run, cluster = self.owner.run, self.dispatcher.cluster
        run(self.start)
        while not run(lambda: cluster.has_outcome):
            time.sleep(SWEEP)
        until = monotonic() + _COMPANY
        while run(lambda: cluster.links and cluster.dialing) and monotonic() < until:
            time.sleep(SWEEP)
        if error := run(cluster.failure):
            raise error

    def retire(self) -> None:
        """Sends the waiting callers away. It takes no lock, so a signal handler may call it."""
        self.owner.retire()
        for gate in list(self._followers.values()):
            gate.open()

    def wait(self, calls: list[Call]) -> None:
        """Blocks until the calls of one batch have ended."""
        batch, owner = calls[0].batch, self.owner
        limit = batch.deadline + _GRACE
        try:
            gate = owner.run(self._submit, calls)
            while batch.left and (now := monotonic()) < limit:
                if gate:
                    owner.check()
                    gate.sleep(limit - now)
                    gate = owner.run(self._line_up, batch) if batch.left else None
                else:
                    gate = owner.run(self._turn, batch, owner.poll(SWEEP), now)
        finally:
            if batch in self._followers or self._leader is batch:
                try:
                    owner.run(self._leave, batch)
                except RetiredError:
                    self.retire()

    def _submit(self, calls: list[Call]) -> Gate | None:
        self.start()
        self.dispatcher.submit(calls)
        gate = self._line_up(calls[0].batch)
        # While a link owes a reply, followers' gets gather. The leader writes them when that reply comes.
        self.dispatcher.flush(only_idle=gate is not None)
        return gate

    def _line_up(self, batch: Batch) -> Gate | None:
        """Makes the calling thread the leader, or returns where it is to sleep."""
        # A leader in this thread has been interrupted, and is not polling.
        if self._leader in (None, batch) or self._leading_thread == threading.get_ident():
            self._leader, self._leading_thread, self._led_at = batch, threading.get_ident(), self._upkeeps
            return None
        gate = self._followers[batch] = Gate()
        batch.wake = self._wake_follower
        return gate

    def _turn(self, batch: Batch, ready: list[tuple[SelectorKey, int]], polled_after: float) -> Gate | None:
        self.dispatcher.turn(ready, polled_after)
        if batch.left:
            return self._line_up(batch)
        self._leave(batch)
        return None

    def _leave(self, batch: Batch) -> None:
        self._followers.pop(batch, None)
        if self._leader is batch:
            self._leader, self._leading_thread, self._led_at = next(reversed(self._followers), None), 0, self._upkeeps
            if self._leader:
                self._wake_follower(self._leader)

    def _wake_follower(self, batch: Batch) -> None:
        if gate := self._followers.get(batch):
            gate.open()
            del self._followers[batch]

    def ended(self, calls: list[Call]) -> "asyncio.Future[None]":
        """Returns a future of the running loop, which is done when one batch has ended, or the owner has retired."""
        return self.owner.run(self._submit_for, asyncio.get_running_loop(), calls)

    def _submit_for(self, loop: asyncio.AbstractEventLoop, calls: list[Call]) -> "asyncio.Future[None]":
        self.start()
        poller = self._pollers[id(loop)]() if id(loop) in self._pollers else None
        if poller is None or not poller.polling:
            poller = _LoopPoller(loop, self.owner, self.dispatcher)
            self._pollers = {id(each.loop): ref(each) for each in [*self._polling(), poller]}
        return poller.submit(calls)

    def _polling(self) -> list["_LoopPoller"]:
        return [poller for reference in self._pollers.values() if (poller := reference()) and poller.polling]

    def upkeep(self) -> None:
        """Redials, and pings each node, which keeps its health and its clock known while nobody reads."""
        cluster, now = self.dispatcher.cluster, monotonic()
        cluster.dial(now)
        if self._upkeeps % _PING_EVERY_UPKEEPS == 0:
            for link in cluster.links:
                link.ping(now)
            self.dispatcher.flush()
        self._upkeeps += 1
        if self._upkeeps == _PING_EVERY_UPKEEPS:  # By now no greenlet of a parent's is waiting on those sockets.
            close_inherited()

    def _keep_up(self) -> None:
        def work() -> None:
            if self._leader and self._upkeeps > self._led_at + 1:  # An exception has kept it from leaving.
                self._leave(self._leader)
            if self._leader is None:
                now = monotonic()
                self.dispatcher.turn(self.owner.poll(0), now)
            self.upkeep()

        while True:
            time.sleep(UPKEEP)
            self.owner.run(work)

    def _live(self, life: Callable[[], None]) -> None:
        try:
            with suppress(RetiredError):
                life()
        finally:
            self.retire()
            self.owner.finish(self._close)

    def _close(self) -> None:
        self.dispatcher.cluster.close()
        pollers = self._polling()
        if self.owner.has_descriptor and not pollers:  # A loop that has its number leaves it to the collector.
            self.owner.selector.close()
        for poller in pollers:
            poller.call_soon(poller.rest)


class _LoopPoller:
    """Has one event loop poll the sockets, until a sweep finds that none of its tasks waits."""

    def __init__(self, loop: asyncio.AbstractEventLoop, owner: Owner, dispatcher: Dispatcher) -> None:
        self.loop = loop
        self._owner = owner
        self._dispatcher = dispatcher
        self._thread = threading.get_ident()
        self._futures: dict[Batch, asyncio.Future[None]] = {}
        self._flushing = False
        self._resting = False
        # An epoll or a kqueue is readable when any of its sockets is.
        self._descriptor: int = owner.selector.fileno()  # type: ignore[attr-defined]
        loop.add_reader(self._descriptor, self._run, self._turn)
        loop.call_later(SWEEP, self._tick)

    @property
    def polling(self) -> bool:
        return not self._resting and not self.loop.is_closed()

    def submit(self, calls: list[Call]) -> "asyncio.Future[None]":
        batch = calls[0].batch
        self._dispatcher.submit(calls)
        # The gets of one turn of the loop share a packet, though a lone one does not wait for the turn to end.
        if not self._flushing and self._dispatcher.flush(only_idle=True):
            self._flushing = True
            self.loop.call_soon(self._run, self._flush)
        future = self.loop.create_future()
        if batch.left:
            self._futures[batch] = future
            self._thread = threading.get_ident()
            batch.wake = self._wake
        else:
            future.set_result(None)
        return future

    def rest(self) -> None:
        """Stops polling, and wakes any tasks that still wait. Only the loop calls this."""
        if not self._resting:
            self.loop.remove_reader(self._descriptor)
            self._resting = True
        for batch in list(self._futures):
            self._wake(batch)

    def call_soon(self, work: Callable[..., None], *args: object) -> None:
        try:
            self.loop.call_soon_threadsafe(work, *args)
        except RuntimeError as error:  # The loop has been closed.
            if is_interrupt(error):
                raise

    def _wake(self, batch: Batch) -> None:
        if (future := self._futures.get(batch)) is None:
            return
        if threading.get_ident() == self._thread and self.loop.is_running():
            _resolve(future)
        else:
            self.call_soon(_resolve, future)
        self._futures.pop(batch, None)

    def _run(self, work: Callable[[], None]) -> None:
        try:
            self._owner.run(work)
        except RetiredError:
            self.rest()

    def _flush(self) -> None:
        self._flushing = False
        self._dispatcher.flush()

    def _turn(self) -> None:
        now = monotonic()
        self._dispatcher.turn(self._owner.poll(0), now)
        oldest = next(iter(self._futures), None)
        if oldest and now > oldest.deadline + _GRACE:
            self._wake(oldest)

    def _tick(self) -> None:
        if self._futures:
            self.loop.call_later(SWEEP, self._tick)
            self._run(self._turn)
        else:
            self.rest()


def _resolve(future: "asyncio.Future[None]") -> None:
    if not future.done():  # Its task may have been cancelled.
        future.set_result(None)
