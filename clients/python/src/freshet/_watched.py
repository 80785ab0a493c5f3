"""One watch's latest state. No more is kept, so a slow user skips states and costs no memory."""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from typing import Any

from ._calls import encoded
from ._errors import FreshetError, NotCurrentError, WriteLostError
from ._lease_clock import lease_now
from ._tokens import Sent, Tokens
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


@dataclass
class Lease:
    deadline: float
    """Until when its watches are current, by lease_now()."""


class Watched:
    """Its methods are called with the watcher's lock held."""

    def __init__(self, key: str, tokens: Tokens | None) -> None:
        self.key = key
        self.key_bytes = encoded(key)
        self._given = tokens.begin() if tokens else Sent("", 0)
        """The session's read that began the watch, with the token that the watch last gave the session."""
        self.token = self._given.text
        self.digest = NO_DIGEST
        """With this and the token, another node takes the watch over."""
        self.waiter: Callable[[], object] | None = None
        """Set while the user waits."""

        self._tokens = tokens
        self._lease = Lease(lease_now() + _FIRST_ROW)
        self._earlier_deadline: float | None = None
        """The deadline that the lease had before it covered this watch, and which so says nothing of it."""
        self._reason = "no node has answered"
        """Why the watch may not be current."""
        self._parse: Callable[[], Any] | None = None
        """It parses anew for each update, since the user may change a row."""
        self._row_is_news = False
        self._told_not_current = False
        self._loss: tuple[str, str] | None = None
        """The reason, and the token to go on with."""
        self._failure: FreshetError | None = None

    def cover(self, lease: Lease, token: str, parse: Callable[[], Any] | None = None) -> None:
        """Takes a node's word that the row is current. With no parse, the row is the last one."""
        if lease is not self._lease:
            self._earlier_deadline = lease.deadline
        self._lease, self.token, self._reason = lease, token, "its node has not answered in time"
        if parse:
            self._parse, self._row_is_news = parse, True
        self.wake()

    def uncover(self, reason: str) -> None:
        """The row stays current for as long as the lease already says, which hides a short gap."""
        deadline = -inf if self._lease.deadline == self._earlier_deadline else self._lease.deadline
        self._lease, self._reason = Lease(deadline), reason

    def lose(self, reason: str, token: str) -> None:
        self._loss, self.token, self._parse, self.digest = (reason, token), token, None, NO_DIGEST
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
        waiter, self.waiter = self.waiter, None
        if waiter:
            waiter()

    def take(self, now: float) -> Update | None:
        """Returns what the user has yet to hear, if anything."""
        if self._loss:
            (reason, token), self._loss = self._loss, None
            if self._tokens:
                self._tokens.forget(self._given, token)
            self._given = self._given._replace(text=token)
            return Update(error=WriteLostError(reason, self.key))
        if self._failure:
            raise self._failure
        if now >= self._lease.deadline:
            if self._told_not_current:
                return None
            self._told_not_current = self._row_is_news = True
            return Update(error=NotCurrentError(self._reason, self.key))
        if not self._parse or not self._row_is_news:
            return None
        self._told_not_current = self._row_is_news = False
        if self._tokens:
            self._tokens.advance(self._given, self.token)
        self._given = self._given._replace(text=self.token)
        return Update(self._parse())
