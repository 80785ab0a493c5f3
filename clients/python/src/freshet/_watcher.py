"""Keeps each watch on a node that holds its key.

A watch is current only while that node's lease runs, by this process's clock, so silence expires.
"""

import threading
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import inf
from selectors import SelectorKey
from time import monotonic
from typing import NamedTuple

from . import _wire as wire
from ._cluster import Known
from ._errors import InvalidError, OverloadedError, RefusedError
from ._lease_clock import lease_now
from ._link import Link, Options
from ._rows import parse_row
from ._waiting import UPKEEP, Engine
from ._watch_wire import MAX_CALL_BYTES, Event, add_entry, parse_changes, remove_entry
from ._watched import Lease, News, Watched

_TICK = 0.05
"""A node takes 150 ms off each lease for the lateness of this timer."""
TELL_TASK, TELL_THREAD = 25e-6, 100e-6
"""All watches may have to be told at once, so leases end sooner by so much for each."""
_MOST_TELL_TIME = 0.75
"""With more, a lease would end before the next came."""
_RETRY, _LONGEST_RETRY = 0.1, 1.6
"""A watch that nodes turn away waits for twice as long each time."""
_HANG_UP = 1.5
"""A node replies to a call within about 0.5 s."""
_COMPANY = 0.2
"""How long the first watches wait for all nodes to answer, so that they go to the nearest."""


@dataclass(eq=False)
class Seat:
    """Where a watch is."""

    watched: Watched
    tell_time: float
    """Its part of the watcher's, until it leaves."""
    set: "_Set | None" = None
    id: int = 0
    tried: tuple[Link, ...] = ()
    """The nodes that have turned it away."""
    retry_at: float = 0.0
    retry_after: float = _RETRY
    """How long it will wait if it is turned away."""


class _Call(NamedTuple):
    """When a call was sent, by monotonic() and by lease_now()."""

    sent_at: float
    lease_from: float


class _Set:
    """The watches on one connection."""

    def __init__(self, link: Link) -> None:
        self.link = link
        self.seats: dict[int, Seat] = {}
        self.lease = Lease(-inf)
        self.calls: deque[_Call] = deque()
        """Those that are unanswered."""
        self._entries: deque[bytes] = deque()

    def add(self, seat: Seat) -> None:
        seat.set, seat.id = self, self.link.new_id()
        self.seats[seat.id] = seat
        self._entries.append(add_entry(seat.id, seat.watched.key_bytes, seat.watched.token, seat.watched.digest))
        self.call()

    def remove(self, seat: Seat) -> None:
        seat.set = None
        del self.seats[seat.id]
        self._entries.append(remove_entry(seat.id))

    def call(self) -> None:
        """Keeps one call waiting at the node. A second only brings entries, and a node allows no third."""
        while len(self.calls) < (2 if self._entries else 1):
            body = bytearray()
            while self._entries and len(body) + len(self._entries[0]) <= MAX_CALL_BYTES:
                body += self._entries.popleft()
            self.calls.append(_Call(monotonic(), lease_now()))
            self.link.outbox += wire.frame_head.pack(1 + len(body), wire.WATCH) + body

    def review(self, now: float) -> None:
        for seat in self.seats.values():
            seat.watched.review(now)


class Watcher(Engine):
    """One process's watches. They have a thread and connections of their own, so that no read waits behind them."""

    def __init__(self, options: Options, known: Known) -> None:
        super().__init__(options, known)
        self._front_door, self._back_door = threading.Lock(), threading.Lock()
        """Users take one before the lock, so the watcher's thread waits behind two of them at most.

        Those who believe a row must be told in time, so they do not queue with a crowd that is starting.
        """
        self._cluster = self.dispatcher.cluster
        self._seats: set[Seat] = set()
        self._sets: dict[Link, _Set] = {}
        self._unseated: set[Seat] = set()
        self._uncovered: set[Seat] = set()
        """The watches that have a seat, but that their set's lease does not cover."""
        self._leaving: deque[Seat] = deque()
        self._began = 0.0
        self._tick_at = self._upkeep_at = 0.0
        self._tell_time = 0.0

    def enter(self, seat: Seat) -> None:
        if not self.owner.run(self._enter, seat, door=self._back_door):
            raise OverloadedError("the process has as many watches as it can tell in time", seat.watched.key)

    def take(self, seat: Seat, wake: Callable[[], object], *, has_row: bool) -> News | None:
        """Returns the user's next news. With none, wake is called when there may be one."""

        def work() -> News | None:
            news = seat.watched.take(lease_now())
            seat.watched.waiter = None if news else wake
            return news

        news = self.owner.run(work, door=self._front_door if has_row else self._back_door)
        self.owner.check()  # Otherwise the wake may have come too late for retire.
        return news

    def leave(self, seat: Seat) -> None:
        """Takes no lock, since the collector may end a forgotten loop in a thread that holds it."""
        self._leaving.append(seat)

    def retire(self) -> None:
        """Its thread ends with this, since nobody would then tell a watch that it is not current."""
        super().retire()
        for seat in list(self._seats):
            if waiter := seat.watched.waiter:
                waiter()

    def _enter(self, seat: Seat) -> bool:
        if not self._started:
            self._began = monotonic()
            self.start(self._watch)
        self._see_off()
        if self._tell_time + seat.tell_time > _MOST_TELL_TIME:
            return False
        self._tell_time += seat.tell_time
        self._seats.add(seat)
        self._place(seat, monotonic())
        self.dispatcher.flush()
        return True

    def _watch(self) -> None:
        while True:
            polled_after = monotonic()
            self.owner.run(self._polled, self.owner.poll(max(self._tick_at - polled_after, 0)), polled_after)

    def _polled(self, ready: list[tuple[SelectorKey, int]], polled_after: float) -> None:
        self.dispatcher.turn(ready, polled_after)
        if (now := monotonic()) >= self._upkeep_at:
            self.upkeep()
            self._upkeep_at = now + UPKEEP
        if now >= self._tick_at:
            self._tick(polled_after, now)
            self._tick_at = now + _TICK

    def _see_off(self) -> None:
        while self._leaving:
            if (seat := self._leaving.popleft()) not in self._seats:
                continue
            self._tell_time -= seat.tell_time
            self._vacate(seat)
            seat.watched.wake()
            self._seats.remove(seat)

    def _tick(self, polled_after: float, now: float) -> None:
        self._see_off()
        lease_time = lease_now()
        for link, each in list(self._sets.items()):
            if link.draining:
                self._cluster.drop(link, ConnectionError("it is stopping"))
            elif each.calls and polled_after - each.calls[0].sent_at > _HANG_UP:
                self._cluster.drop(link, TimeoutError("it has stopped answering"))
            if not link.open:
                for seat in list(self._sets.pop(link).seats.values()):
                    self._unseat(seat, "no node that holds the key has answered", now)
            elif lease_time >= each.lease.deadline:
                each.review(lease_time)
        for seat in [seat for seat in self._unseated if now >= seat.retry_at]:
            self._place(seat, now)
        for seat in (*self._unseated, *self._uncovered):
            seat.watched.review(lease_time)
        self.dispatcher.flush()

    def _place(self, seat: Seat, now: float) -> None:
        gathering = now < self._began + _COMPANY and (self._cluster.dialing or not self._cluster.links)
        slot = wire.slot_of(seat.watched.key_bytes)
        link = None if gathering else self._cluster.choose(slot, seat.tried, now, even_silent=True)
        if link is None:
            seat.tried = ()
            self._unseated.add(seat)
            return
        if link not in self._sets:
            self._sets[link] = _Set(link)
            link.changed = partial(self._changed, self._sets[link])
        self._unseated.discard(seat)
        self._uncovered.add(seat)
        self._sets[link].add(seat)

    def _vacate(self, seat: Seat) -> None:
        if seat.set:
            seat.set.remove(seat)
        self._unseated.discard(seat)
        self._uncovered.discard(seat)

    def _unseat(self, seat: Seat, reason: str, retry_at: float) -> None:
        if seat.set:
            seat.tried += (seat.set.link,)
        self._vacate(seat)
        seat.retry_at = retry_at
        seat.watched.uncover(reason)
        self._unseated.add(seat)

    def _changed(self, each: _Set, body: bytes) -> None:
        lease, events = parse_changes(body)
        call, now, lease_time = each.calls.popleft(), monotonic(), lease_now()
        had_lapsed = lease_time >= each.lease.deadline
        # The events come first, since a watch that they uncover keeps the old deadline.
        for event in events:
            if seat := each.seats.get(event.id):
                self._apply(each, seat, event, now)
        each.lease.deadline = call.lease_from + each.link.lease_length(call.sent_at, lease) - self._tell_time
        if had_lapsed:
            each.review(lease_time)
        each.call()

    def _apply(self, each: _Set, seat: Seat, event: Event, now: float) -> None:
        watched, status = seat.watched, event.status
        if status in (wire.FOUND, wire.ABSENT):
            parse = partial(parse_row, watched.key, event.text if status == wire.FOUND else b"null", each.link.tables)
            try:
                if each.link.tables:
                    parse()
            except RefusedError as error:  # A column is changing its type.
                return self._unseat(seat, error.reason, now + _RETRY)
            except InvalidError:
                pass  # The user's own parse raises it.
            watched.digest = event.digest
            watched.cover(each.lease, event.token, parse)
        elif status == wire.UNCHANGED:
            watched.cover(each.lease, event.token)
        else:
            return self._apply_trouble(seat, event, now)
        seat.tried, seat.retry_after = (), _RETRY
        return self._uncovered.discard(seat)

    def _apply_trouble(self, seat: Seat, event: Event, now: float) -> None:
        reason = event.text.decode(errors="replace")
        self._uncovered.add(seat)
        if event.status == wire.REFUSED:
            seat.watched.uncover(reason)
        elif event.status == wire.LOST:
            seat.watched.lose(reason, event.token)
        elif event.status == wire.ELSEWHERE:
            self._unseat(seat, reason, now + seat.retry_after)
            seat.retry_after = min(2 * seat.retry_after, _LONGEST_RETRY)
        else:
            self._vacate(seat)
            seat.watched.fail(InvalidError(reason, seat.watched.key))
