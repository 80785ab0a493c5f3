import asyncio
import threading
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import suppress
from functools import partial
from weakref import WeakValueDictionary

from ._calls import encoded
from ._errors import InvalidError
from ._lease_clock import lease_now
from ._tokens import Tokens
from ._watched import Update, Watched
from ._watcher import TELL_TASK, TELL_THREAD, Seat, Watcher


class _Bell:
    """Wakes a loop's watchers from another thread. A crowd of them shares one system call."""

    def __init__(self) -> None:
        self._due: deque[asyncio.Event] = deque()
        self._rung = False

    def ring(self, loop: asyncio.AbstractEventLoop, news: asyncio.Event) -> None:
        self._due.append(news)
        if not self._rung:
            self._rung = True
            with suppress(RuntimeError):  # The loop has been closed.
                loop.call_soon_threadsafe(self._answer)

    def _answer(self) -> None:
        self._rung = False
        while self._due:
            self._due.popleft().set()


_bells: WeakValueDictionary[asyncio.AbstractEventLoop, _Bell] = WeakValueDictionary()
"""A bell lasts while its loop has a watch."""


class Watch:
    """A key's updates, for one `for` or `async for`. Leaving that loop ends the watch, and so does close."""

    def __init__(self, watcher: Watcher, key: str, tokens: Tokens | None, grown: Callable[[Tokens], None]) -> None:
        encoded(key)
        self._watcher = watcher
        self._key = key
        self._tokens = tokens
        self._grown = grown
        self._seat: Seat | None = None
        self._has_row = False
        self._closed = False

    def __iter__(self) -> Iterator[Update]:
        watched, news = self._begin(TELL_THREAD), threading.Event()
        try:
            while not self._closed:
                news.clear()
                if update := self._take(watched, news.set):
                    yield update
                elif not self._closed:
                    news.wait()
        finally:
            self.close()

    async def __aiter__(self) -> AsyncIterator[Update]:
        watched, news, loop = self._begin(TELL_TASK), asyncio.Event(), asyncio.get_running_loop()
        wake = partial(_bells.setdefault(loop, _Bell()).ring, loop, news)
        try:
            while not self._closed:
                news.clear()
                if update := self._take(watched, wake):
                    yield update
                elif not self._closed:
                    await news.wait()
        finally:
            self.close()

    def close(self) -> None:
        """Ends the loop quietly. Any thread may call this."""
        self._closed = True
        if self._seat:
            self._watcher.leave(self._seat)

    def _begin(self, tell_time: float) -> Watched:
        if self._seat:
            raise InvalidError("a watch serves one loop; call watch again", self._key)
        seat = Seat(Watched(self._key, self._tokens), tell_time)
        self._watcher.enter(seat)
        self._seat = seat
        return seat.watched

    def _take(self, watched: Watched, wake: Callable[[], object]) -> Update | None:
        with self._watcher.door(self._has_row), self._watcher.lock:
            update = watched.take(lease_now())
            watched.waiter = None if update else wake
        if update:
            self._has_row = not update.error
        if update and self._tokens:
            self._grown(self._tokens)
        return update
