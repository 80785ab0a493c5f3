"""Carries each call to a node that holds its key. Every call ends exactly once, by its deadline.

Each node proves its own answers fresh, so the choices here decide only how soon a call ends, never whether it is
right. Nothing here blocks: whoever waits for an answer polls the sockets, and then takes a turn under the lock.
"""

import struct
from collections.abc import Iterable
from math import inf
from selectors import SelectorKey
from time import monotonic

from . import _wire as wire
from ._calls import Answer, Attempt, Call
from ._cluster import Cluster, Known
from ._errors import FreshetError, OverloadedError, RefusedError, UnavailableError
from ._interrupts import is_interrupt
from ._link import Link, Options
from ._owner import Owner

SWEEP = 0.002
"""While a call waits, somebody takes a turn at least this often, in seconds."""
_HANG_UP = 3.0
_MAX_WAITING = 1 << 17
_HELD = 0.002
"""A read that a node has held for this long beyond its patience is worth asking of another."""
_OPINION_COST = 10
"""Second opinions are limited to one in ten reads, so that they add little to an overload."""
_MAX_BUDGET = 1000 * _OPINION_COST
_SHUN_AFTER_STALLS = 16
"""A node that is cut off from its peers holds or refuses reads which others answer at once. It is then shunned."""

_LINK_FAILURES = (OSError, ValueError, LookupError, TypeError, struct.error)
"""What a broken connection or a malformed frame raises."""


class Dispatcher:
    """Its methods are called with the lock held."""

    def __init__(self, options: Options, known: Known, owner: Owner) -> None:
        self.cluster = Cluster(options, known, owner, self._lost)
        self._parked: list[Call] = []
        """Calls that no node has. Each sweep tries them again."""
        self._waiting = 0
        self._budget = _MAX_BUDGET
        self._sweep_at = 0.0

    def submit(self, calls: list[Call]) -> None:
        is_overloaded = self._waiting >= _MAX_WAITING
        self._waiting += len(calls)
        if is_overloaded:
            for call in calls:
                self._end(call, OverloadedError(f"{_MAX_WAITING} reads are waiting"))
            return
        if self._budget < _MAX_BUDGET:
            self._budget += len(calls)
        now = monotonic()
        for call in calls:
            self._place(call, now)

    def flush(self, *, only_idle: bool = False) -> bool:
        """Writes the gets that wait, and returns whether it left some for a busy link's next packet."""
        left = False
        for link in self.cluster.links:
            if not link.outbox:
                continue
            if only_idle and link.quiet_since != inf:
                left = True
                continue
            try:
                link.flush()
            except _LINK_FAILURES as error:
                self._break(link, error)
                return self.flush()  # Its calls have moved to other links.
        return left

    def turn(self, ready: Iterable[tuple[SelectorKey, int]], polled_after: float) -> None:
        """Takes in what a poll found. Silence counts only until the poll began, or our own stall would be theirs."""
        now = monotonic()
        for key, _ in ready:
            link: Link = key.data
            try:
                link.receive(self, now)
            except _LINK_FAILURES as error:
                self._break(link, error)
        if now >= self._sweep_at:
            self._sweep(polled_after, now)
        self.flush()

    def held(self, link: Link, holding: wire.Holding) -> None:
        self.cluster.adopt(link, holding)

    def answered(self, link: Link, attempt: Attempt, status: int, token: str, text: bytes) -> None:
        call = attempt.call
        if call.ended:
            return
        if status == wire.REFUSED:
            call.refusal = text.decode(errors="replace")
            self._ask_another(link, call, monotonic())
            self._move_on(link, attempt)
        elif status == wire.ELSEWHERE:
            self._move_on(link, attempt)
        else:
            if attempt.held_since is not None:
                link.stalls = max(link.stalls - 1, 0)
            elif call.doubted and call.doubted is not link:
                self._blame(call.doubted)
            for left in call.tried:
                left.overtaken |= left.silent
            self._end(call, Answer(status, token, text, link.tables))

    def _break(self, link: Link, error: Exception) -> None:
        if is_interrupt(error):
            raise error
        self.cluster.drop(link, error)

    def _lost(self, link: Link) -> None:
        for attempt in link.attempts.values():
            self._move_on(link, attempt)

    def _place(self, call: Call, now: float) -> None:
        if not self._send(call, now, even_silent=True):
            self._parked.append(call)

    def _send(self, call: Call, now: float, *, even_silent: bool = False) -> bool:
        link = self.cluster.choose(call.slot, call.tried, now, even_silent=even_silent)
        if link is None:
            return False
        call.awaited += 1
        link.send(call, now)
        return True

    def _move_on(self, link: Link, attempt: Attempt) -> None:
        """Finds another node for a call that one will not answer, unless another has it already."""
        call = attempt.call
        if call.ended or attempt.abandoned:
            return
        attempt.abandoned = True
        call.leave(link)
        call.awaited -= 1
        if call.awaited:
            return
        if call.refusal is None:
            self._place(call, monotonic())
        else:  # To ask again at once would add to the load.
            self._end(call, RefusedError(call.refusal, call.key))

    def _ask_another(self, link: Link, call: Call, now: float) -> None:
        if call.doubted or self._budget < _OPINION_COST:
            return
        call.leave(link)
        if self._send(call, now):
            call.doubted = link
            self._budget -= _OPINION_COST

    def _blame(self, link: Link) -> None:
        self._budget += _OPINION_COST  # The second opinion helped.
        link.stalls += 1
        if link.stalls >= _SHUN_AFTER_STALLS:
            link.stalls = 0
            link.probation.impose(monotonic())

    def _end(self, call: Call, outcome: Answer | FreshetError) -> None:
        if call.ended:
            return
        call.ended = True
        self._waiting -= 1
        batch = call.batch
        batch.outcomes[call.index] = outcome
        batch.left -= 1
        if not batch.left and batch.wake:
            batch.wake(batch)

    def _expire(self, call: Call, *, held: bool) -> None:
        if call.refusal is not None or held:
            self._end(call, RefusedError(call.refusal or "no fresh answer in time", call.key))
        else:
            reasons = ["no node answered in time", self.cluster.trouble()]
            self._end(call, UnavailableError("; ".join(filter(None, reasons)), call.key))

    def _sweep(self, polled_after: float, now: float) -> None:
        for link in self.cluster.links:
            if polled_after - link.quiet_since > _HANG_UP:
                self.cluster.drop(link, TimeoutError("it has stopped answering"))
            else:
                link.judge(polled_after)
        self._retry_parked(polled_after, now)
        for link in self.cluster.links:
            for attempt in list(link.attempts.values()):
                if not attempt.call.ended and not attempt.abandoned:
                    self._review(link, attempt, polled_after, now)
        # If sweeps took much of the time, a backlog would sustain itself.
        self._sweep_at = now + max(SWEEP * 0.9, 6 * (monotonic() - now))

    def _retry_parked(self, polled_after: float, now: float) -> None:
        parked, self._parked = self._parked, []
        for call in parked:
            call.tried = ()
            if polled_after >= call.batch.deadline:
                self._expire(call, held=False)
            elif not call.ended:
                self._place(call, now)

    def _review(self, link: Link, attempt: Attempt, polled_after: float, now: float) -> None:
        call = attempt.call
        held = attempt.held_since is not None
        if polled_after >= call.batch.deadline:
            self._expire(call, held=held and not link.silent)
        elif link.silent:
            call.leave(link)
            attempt.abandoned = call.awaited > 1 or self._send(call, now)
            if attempt.abandoned:
                call.awaited -= 1
        elif held:
            link.ping(now)
            if polled_after - attempt.sent_at > link.patience + _HELD:
                self._ask_another(link, call, now)
