import asyncio
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import suppress
from time import monotonic

from ._calls import encoded
from ._errors import InvalidError
from ._tokens import Tokens
from ._watched import Update, Watched
from ._watcher import Seat, Watcher


class Watch:
    """A key's updates, for one `for` or `async for`. Leaving that loop ends the watch, and so does close."""

    def __init__(self, watcher: Watcher, key: str, tokens: Tokens | None, grown: Callable[[Tokens], None]) -> None:
        encoded(key)
        self._watcher = watcher
        self._key = key
        self._tokens = tokens
        self._grown = grown
        self._seat: Seat | None = None
        self._closed = False

    def __iter__(self) -> Iterator[Update]:
        watched, news = self._begin(), threading.Event()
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
        watched, news, loop = self._begin(), asyncio.Event(), asyncio.get_running_loop()

        def wake() -> None:
            with suppress(RuntimeError):  # The loop has been closed.
                loop.call_soon_threadsafe(news.set)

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

    def _begin(self) -> Watched:
        if self._seat:
            raise InvalidError("a watch serves one loop; call watch again", self._key)
        self._seat = Seat(Watched(self._key, self._tokens))
        self._watcher.enter(self._seat)
        return self._seat.watched

    def _take(self, watched: Watched, wake: Callable[[], object]) -> Update | None:
        with self._watcher.lock:
            update = watched.take(monotonic())
            watched.waiter = None if update else wake
        if update and self._tokens:
            self._grown(self._tokens)
        return update
