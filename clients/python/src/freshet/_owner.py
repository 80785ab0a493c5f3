"""Connections, and the lock that guards them, belong to one process and are never repaired.

An exception can come between any two lines, and a fork copies greenlets in the middle of their work. After either, the
state cannot be trusted. So its owner retires, and the callers start again under a new one.
"""

import _thread
import os
import selectors
import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar
from weakref import ref

from ._interrupts import is_interrupt

T = TypeVar("T")

_STUCK = 5.0
"""Nothing blocks under the lock. One that is held for so many seconds has lost its holder."""

_Identity = tuple[int, int]

_owners: set["ref[Owner]"] = set()
"""A WeakSet would run Python code as an owner is freed, where a signal handler's exception is lost."""
_inherited: list[tuple[int, _Identity]] = []
"""This process's copies of its ancestors' sockets."""
_never_closed: list[selectors.BaseSelector] = []


class RetiredError(Exception):
    """The owner has retired, or is another process's. No user sees this."""


class Owner:
    def __init__(self) -> None:
        _disown_inherited(just_forked=False)
        self.selector: selectors.BaseSelector = selectors.DefaultSelector()
        self.has_descriptor = hasattr(self.selector, "fileno")
        """A greenlets' selector has none, and must not be closed while one of them waits in it."""
        self._pid = os.getpid()
        self._retired = False
        self._lock = threading.RLock()
        self._is_inside = False
        self._sockets: dict[socket.socket, _Identity] = {}
        _owners.add(ref(self, _owners.discard))

    @property
    def usable(self) -> bool:
        return not self._retired and self._pid == os.getpid()

    @property
    def is_inherited(self) -> bool:
        return self._pid != os.getpid()

    def check(self) -> None:
        """Comes before each use of a socket. Some servers fork without running Python's hooks."""
        if self._retired or self._pid != os.getpid():
            raise RetiredError

    def retire(self) -> None:
        self._retired = True

    def run(self, work: Callable[..., T], *args: Any, door: "threading.Lock | None" = None) -> T:
        """Calls work under the lock, and under a door that is taken first. Any exception retires the owner."""
        self.check()
        try:
            if (door and not door.acquire(timeout=_STUCK)) or not self._lock.acquire(timeout=_STUCK):
                raise RetiredError
            if self._is_inside or self._retired:  # A signal handler has called in, during this thread's own work.
                raise RetiredError
            self._is_inside = True
            result = work(*args)
            self._is_inside = False
            self._lock.release()
            if door:
                door.release()
            return result
        except BaseException as error:
            was_usable = not self._retired
            self._retired = True
            # Those who wait need only find the owner retired, so it does not matter who holds these.
            for release in [self._lock.release, *([door.release] if door else [])]:
                with suppress(RuntimeError):
                    release()
            if was_usable or is_interrupt(error):
                raise
            raise RetiredError from None

    def poll(self, timeout: float) -> list[tuple[selectors.SelectorKey, int]]:
        """Waits for the sockets, without the lock."""
        try:
            return self.selector.select(timeout)
        except (OSError, ValueError) as error:
            if self.usable or is_interrupt(error):
                raise
            raise RetiredError from None  # The selector has been closed.

    def keep(self, connection: socket.socket) -> None:
        self._sockets[connection] = _identity(connection.fileno())
        self.check()

    def close(self, connection: socket.socket) -> None:
        if not self.is_inherited and connection.fileno() >= 0 and connection in (self.selector.get_map() or ()):
            self.selector.unregister(connection)
        connection.close()
        self._sockets.pop(connection, None)

    def finish(self, work: Callable[[], None]) -> None:
        """Calls work once a retired owner's last caller has left, if it ever does, and never in a forked process."""
        if not self.is_inherited and self._lock.acquire(timeout=_STUCK):
            try:
                work()
            finally:
                self._lock.release()

    def _disown(self, just_forked: bool) -> None:
        """A daemon closes all descriptors and opens others. So no object that closes by number is left to do so."""
        while self._sockets:
            connection, identity = self._sockets.popitem()
            with suppress(OSError):
                _inherited.append((connection.detach(), identity))
        if not self.has_descriptor:
            for descriptor in list(self.selector.get_map()):
                self.selector.unregister(descriptor)
        elif just_forked:
            self.selector.close()
        else:
            _never_closed.append(self.selector)


def start_thread(work: Callable[..., None], *args: object) -> None:
    """Unlike threading's, this does not wait for the thread. That wait yields to greenlets, and can be left stuck."""
    _thread.start_new_thread(work, args)


def wait_for(descriptor: int, events: int, timeout: float) -> int:
    """Returns the events that a descriptor is ready for, or 0 if there are none in time."""
    # Eventlet removes PollSelector. Elsewhere the default one would open a descriptor.
    with getattr(selectors, "PollSelector", selectors.DefaultSelector)() as selector:
        selector.register(descriptor, events)
        return next((int(ready) for _, ready in selector.select(max(timeout, 0))), 0)


def close_inherited() -> None:
    """Closes the copies of ancestors' sockets, where the numbers still mean those."""
    with suppress(IndexError):
        while True:
            descriptor, identity = _inherited.pop()
            with suppress(OSError):
                if _identity(descriptor) == identity:
                    os.close(descriptor)


def _identity(descriptor: int) -> _Identity:
    status = os.fstat(descriptor)
    return status.st_dev, status.st_ino


def _disown_inherited(just_forked: bool = True) -> None:
    for reference in list(_owners):
        if (owner := reference()) and owner.is_inherited:
            _owners.discard(reference)
            owner._disown(just_forked)


os.register_at_fork(after_in_child=_disown_inherited)
