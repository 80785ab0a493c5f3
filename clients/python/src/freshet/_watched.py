"""One watch's latest state. No more is kept, so a slow user skips states and costs no memory."""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from typing import Any, NamedTuple

from ._calls import encoded
from ._errors import FreshetError, NotCurrentError, WriteLostError
from ._lease_clock import lease_now
from ._watch_wire import NO_DIGEST

_FIRST_ROW = 1.0
"""How long a new watch may go without a row before its user is told."""


class Update:
    """What a watch yields: a row, or an error that does not end the watch."""

    def __init__(self, row: Any = None, error: FreshetError | None = None) -> None:
        self._row = row
        self.error = error
        """NotCurrentError: the last row may be stale. WriteLostError: the next may be older. A row follows either."""

    @property
    def row(self) -> Any:
        """The row, the list, or None. It raises the error if there is one, which so cannot pass for an absent row."""
        if self.error:
            raise self.error
        return self._row

    def __repr__(self) -> str:
        return f"Update({self.error or self._row!r})"


class News(NamedTuple):
    """An update that the session has yet to pass."""

    token: str
    parse: Callable[[], Any] | None = None
    error: FreshetError | None = None
    believed_until: float = inf
    """Until when the user may go on believing the last update, if this one is withheld."""


@dataclass
class Lease:
    deadline: float
    """Until when its watches are current, by lease_now()."""


class Watched:
    """Its methods are called with the watcher's lock held."""

    def __init__(self, key: str, token: str, believed_until: float) -> None:
        self.key = key
        self.key_bytes = encoded(key)
        self.token = token
        self.digest = NO_DIGEST
        """With this and the token, another node takes the watch over."""
        self.waiter: Callable[[], object] | None = None
        """Set while the user waits."""

        self._believed_until = min(believed_until, lease_now() + _FIRST_ROW)

        self._lease = Lease(self._believed_until)
        self._earlier_deadline: float | None = None
        """The deadline that the lease had before it covered this watch, and which so says nothing of it."""
        self._reason = "no node has answered"
        """Why the watch may not be current."""
        self._parse: Callable[[], Any] | None = None
        """It parses anew for each update, since the user may change a row."""
        self._row_is_news = False
        self._told_not_current = False
        self._loss: News | None = None
        self._failure: FreshetError | None = None

    def cover(self, lease: Lease, token: str, parse: Callable[[], Any] | None = None) -> None:
        """Takes a node's word that the row is current. With no parse, the row is the last one."""
        if parse and not self._row_is_news:
            self._believed_until = self._deadline()
        if lease is not self._lease:
            self._earlier_deadline = lease.deadline
        self._lease, self.token, self._reason = lease, token, "its node has not answered in time"
        if parse:
            self._parse, self._row_is_news = parse, True
        self.wake()

    def uncover(self, reason: str) -> None:
        """The row stays current for as long as the lease already says, which hides a short gap."""
        self._lease, self._reason = Lease(self._deadline()), reason

    def lose(self, reason: str, token: str) -> None:
        if not self._row_is_news and not self._loss:
            self._believed_until = self._deadline()
        self._loss = News(token, None, WriteLostError(reason, self.key), self._believed_until)
        self.token, self._parse, self.digest = token, None, NO_DIGEST
        self.uncover(reason)
        self.wake()

    def fail(self, error: FreshetError) -> None:
        self._failure = self._failure or error
        self.wake()

    def review(self, now: float) -> None:
        """Wakes the user if the watch has stopped being current, or is so again."""
        if (now < self._lease.deadline) == self._told_not_current:
            self.wake()

    def wake(self) -> None:
        if waiter := self.waiter:
            waiter()
            self.waiter = None

    def take(self, now: float) -> News | None:
        """Returns what the user has yet to hear, if anything. A loss or a failure is the last."""
        if self._loss:
            return self._loss
        if self._failure:
            return News(self.token, error=self._failure)
        if now >= self._lease.deadline:
            if self._told_not_current:
                return None
            self._told_not_current = self._row_is_news = True
            self._believed_until = inf
            return News(self.token, error=NotCurrentError(self._reason, self.key))
        if not self._parse or not self._row_is_news:
            return None
        self._told_not_current = self._row_is_news = False
        return News(self.token, self._parse, None, self._believed_until)

    def _deadline(self) -> float:
        return -inf if self._lease.deadline == self._earlier_deadline else self._lease.deadline
