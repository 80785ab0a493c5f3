import asyncio
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator
from functools import partial
from math import inf
from weakref import WeakValueDictionary

from ._calls import encoded
from ._errors import InvalidError, NotCurrentError, WriteLostError
from ._interrupts import is_interrupt
from ._join import joined
from ._owner import RetiredError
from ._requests import is_adrift, note_stray_row
from ._tokens import MAX_BYTES, Sent, Tokens, parts_of, sendable
from ._waiting import Gate
from ._watched import News, Update, Watched
from ._watcher import TELL_TASK, TELL_THREAD, Seat, Watcher

_NAP = 1.0
"""A waiting thread looks this often whether a signal handler has forked, which leaves nobody to wake it."""


class _Bell:
    """Wakes a loop's watchers from another thread. A crowd of them shares one system call."""

    def __init__(self) -> None:
        self._due: deque[asyncio.Event] = deque()
        self._rung = False

    def ring(self, loop: asyncio.AbstractEventLoop, news: asyncio.Event) -> None:
        self._due.append(news)
        if self._rung:
            return
        self._rung = True
        try:
            loop.call_soon_threadsafe(self._answer)
        except RuntimeError as error:  # The loop has been closed.
            if is_interrupt(error):
                raise

    def _answer(self) -> None:
        self._rung = False
        while self._due:
            self._due.popleft().set()


_bells: WeakValueDictionary[asyncio.AbstractEventLoop, _Bell] = WeakValueDictionary()
"""A bell lasts while its loop has a watch."""


class Watch:
    """A key's updates, for one `for` or `async for`. Leaving that loop ends the watch, and so does close."""

    def __init__(
        self, watcher: Callable[[], Watcher], key: str, tokens: Tokens | None, grown: Callable[[Tokens], None]
    ) -> None:
        encoded(key)
        watcher()
        self._find_watcher = watcher
        self._key = key
        self._session = tokens
        self._tokens = tokens or Tokens()
        """A watch outside a session is one by itself."""
        if is_adrift(tokens):
            self._tokens.add_strict_part()
        self._grown = grown if tokens else None
        self._tell_time = 0.0
        self._place: tuple[Watcher, Seat] | None = None
        self._closed = False

        self._sent = Sent("", 0)
        """The read that began the present seat, with the token of its last row."""
        self._began_with = ""
        self._carried: list[str] = []
        """What the next seat sends beside the session's token."""
        self._believed_until = inf
        self._has_row = False
        self._loss_is_due = False

    def __iter__(self) -> Iterator[Update]:
        self._begin(TELL_THREAD)
        try:
            while not self._closed:
                gate = Gate()
                if update := self._take(gate.open):
                    yield update
                elif not self._closed:
                    gate.sleep(_NAP)
        finally:
            self.close()

    async def __aiter__(self) -> AsyncIterator[Update]:
        self._begin(TELL_TASK)
        news, loop = asyncio.Event(), asyncio.get_running_loop()
        wake = partial(_bells.setdefault(loop, _Bell()).ring, loop, news)
        try:
            while not self._closed:
                news.clear()
                if update := self._take(wake):
                    yield update
                elif not self._closed:
                    await news.wait()
        finally:
            self.close()

    def close(self) -> None:
        """Ends the loop quietly. Any thread may call this."""
        self._closed = True
        if place := self._place:
            place[0].leave(place[1])

    def _begin(self, tell_time: float) -> None:
        if self._tell_time:
            raise InvalidError("a watch serves one loop; call watch again", self._key)
        self._tell_time = tell_time

    def _take(self, wake: Callable[[], object]) -> Update | None:
        while not self._closed:
            try:
                watcher, seat = self._place or self._sit()
                news = watcher.take(seat, wake, has_row=self._has_row)
            except RetiredError:  # As after a fork. What that watcher knew is not to be trusted.
                self._leave_seat(self._own_parts(), -inf if self._has_row else inf)
                continue
            if not news:
                return None
            if update := self._release(news):
                self._has_row = not update.error
                return update
        return None

    def _sit(self) -> tuple[Watcher, Seat]:
        sent = self._tokens.begin()
        self._sent = sent._replace(text=sendable(",".join(joined(parts_of(sent.text) + self._carried, MAX_BYTES))))
        self._began_with = sent.text
        watcher, seat = (
            self._find_watcher(),
            Seat(Watched(self._key, self._sent.text, self._believed_until), self._tell_time),
        )
        self._place = watcher, seat
        watcher.enter(seat)
        return watcher, seat

    def _leave_seat(self, carried: list[str], believed_until: float) -> None:
        if place := self._place:
            place[0].leave(place[1])
        self._place, self._carried, self._believed_until = None, carried, believed_until

    def _own_parts(self) -> list[str]:
        """The parts that stand for the rows that the user has had. With them, their loss is still reported."""
        began_with = set(parts_of(self._began_with))
        return [part for part in parts_of(self._sent.text) if part not in began_with]

    def _release(self, news: News) -> Update | None:
        """Gives the session an update's token. If it cannot have it, the watch begins again and there is no update."""
        if isinstance(news.error, WriteLostError):
            had = parts_of(self._sent.text)
            # The session would otherwise hear of the same loss again, by the parts that it has gained meanwhile.
            if not self._loss_is_due and not set(parts_of(self._tokens.text)).issubset(had):
                self._loss_is_due = True
                self._leave_seat(had, news.believed_until)
                return None
            self._leave_seat([], inf)
            self._loss_is_due = False
            self._tokens.forget(self._sent, news.token)
        elif news.parse:
            if not (sent := self._tokens.follow(self._sent, news.token)):
                self._leave_seat(self._own_parts(), news.believed_until)
                return None
            self._sent, self._loss_is_due = sent, False
            if is_adrift(self._session):
                note_stray_row(news.token)
            if self._grown:
                self._grown(self._tokens)
            return Update(news.parse())
        elif news.error and not isinstance(news.error, NotCurrentError):
            raise news.error
        return Update(error=news.error)
