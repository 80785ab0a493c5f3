"""Keeps a link to each node of one cluster. Each node says which keys it holds, so nodes need not agree."""

import selectors
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from random import random

from ._errors import FreshetError, InvalidError, UnavailableError
from ._interrupts import is_interrupt
from ._link import Link, Options, RejectionError, dial
from ._owner import Owner, RetiredError, start_thread
from ._skew import Skew
from ._wire import Holding

_FIRST_REDIAL = 0.05
_LAST_REDIAL = 1.0
_REMEMBER = 3600.0
"""A node that was removed while it was frozen may yet wake, so its clock is remembered."""


class StrangerError(RejectionError):
    pass


@dataclass
class _Address:
    dialing: bool = False
    link: Link | None = None
    pause: float = _FIRST_REDIAL
    redial_at: float = 0.0
    error: BaseException | None = None
    name: str | None = None
    """The node that last answered here, which another address may lead to as well."""


@dataclass
class Known:
    """What a cache has learned of its cluster. All its connections share this, and it outlasts them."""

    latest: Holding | None = None
    """The latest holding, which names the cluster, and says where to look when every node is gone."""
    skews: dict[str, Skew] = field(default_factory=dict)


class Cluster:
    """Its methods are called with the lock held. Each dial has a thread of its own, since finding a host blocks."""

    def __init__(self, options: Options, known: Known, owner: Owner, lost: Callable[[Link], None]) -> None:
        self.links: list[Link] = []
        """The nodes that have answered, in the order that this process prefers. The list is replaced, never changed."""
        self._options = options
        self._lost = lost
        self._known = known
        self._owner = owner
        self._addresses: dict[str, _Address] = {}
        self._tastes: dict[int, float] = {}
        """This process's random liking for each group. It keeps to one, so that its reads share packets."""

    @property
    def dialing(self) -> bool:
        return any(address.dialing for address in self._addresses.values())

    @property
    def has_outcome(self) -> bool:
        """Whether a node has answered, or each given address has failed."""
        return bool(self.links) or all(self._addresses[addr].error for addr in self._options.addrs)

    def failure(self) -> FreshetError | None:
        """Says why connecting has failed, if it has."""
        fatal = StrangerError if self.links else RejectionError
        if any(isinstance(self._addresses[addr].error, fatal) for addr in self._options.addrs):
            return InvalidError(self.trouble())
        return None if self.links else UnavailableError(self.trouble())

    def trouble(self) -> str:
        """Says what is wrong with the addresses that have no node."""
        return "; ".join([f"node at {addr}: {each.error}" for addr, each in self._addresses.items() if each.error][:3])

    def choose(self, slot: int | None, tried: tuple[Link, ...], now: float, *, even_silent: bool) -> Link | None:
        """Picks the healthiest holder of a slot, and of those the first. With no slot, any node will do."""
        best = None
        for link in self.links:
            holds = slot is None or link.holding.ranges[slot >> 7] >> (slot >> 4 & 7) & 1
            if not holds or link in tried:
                continue
            if link.silent:
                best = best or (link if even_silent else None)
            elif now >= link.probation.until:
                return link
            elif not best or best.silent:
                best = link
        return best

    def dial(self, now: float) -> None:
        """Dials each address that is due, and forgets those that no node lists any more."""
        holdings = [link.holding for link in self.links] + ([self._known.latest] if self._known.latest else [])
        wanted = {*self._options.addrs, *(addr for holding in holdings for addr in holding.addrs)}
        for addr, address in list(self._addresses.items()):
            if addr not in wanted and not address.link and not address.dialing:
                del self._addresses[addr]
        for name, skew in list(self._known.skews.items()):
            if now - skew.sampled_at > _REMEMBER and not self._named(name):
                self._known.skews.pop(name, None)
        for addr in wanted:
            address = self._addresses.setdefault(addr, _Address())
            if address.link or address.dialing or now < address.redial_at:
                continue
            twin = self._named(address.name)
            if not twin or twin.silent:
                self._start_dialing(addr, address)

    def adopt(self, link: Link, holding: Holding) -> None:
        """Takes in a link's first holding, or a later one."""
        if not self._recognizes(link, holding):
            return self.drop(link, StrangerError("it belongs to another cluster than the first node to answer"))
        address = self._addresses[link.addr]
        address.name = holding.name
        twin = self._named(holding.name)
        if twin and twin is not link:
            self.drop(twin if twin.silent else link, ConnectionError("another address leads to the same node"))
            if not link.open:
                return None
        address.pause, address.error = _FIRST_REDIAL, None
        link.holding = self._known.latest = holding
        link.skew = self._known.skews.setdefault(holding.name, link.skew)
        self._tastes.setdefault(holding.group, random())
        self.links = sorted(dict.fromkeys([*self.links, link]), key=self._distance)
        return self.dial(time.monotonic())

    def drop(self, link: Link, error: BaseException) -> None:
        if not link.open:
            return
        link.open = False
        self.links = [other for other in self.links if other is not link]
        self._owner.close(link.socket)
        self._failed(self._addresses[link.addr], error)
        self._lost(link)

    def close(self) -> None:
        """Closes the links of a retired owner, whatever state they are in."""
        for link in {*self.links, *(address.link for address in list(self._addresses.values()) if address.link)}:
            self._owner.close(link.socket)

    def _start_dialing(self, addr: str, address: _Address) -> None:
        address.dialing = True
        try:
            start_thread(self._dial, addr, address)
        except RuntimeError as error:  # The process has too many threads, or is exiting.
            if is_interrupt(error):
                raise
            self._dialed(address, error)

    def _dial(self, addr: str, address: _Address) -> None:
        outcome: Link | Exception | None = None
        try:
            try:
                outcome = dial(addr, self._options, self._owner)
            except Exception as error:
                outcome = error
            self._owner.run(self._dialed, address, outcome)
        except BaseException as error:
            self._owner.retire()
            if isinstance(outcome, Link) and address.link is not outcome:
                self._owner.close(outcome.socket)
            if not isinstance(error, RetiredError):
                raise

    def _dialed(self, address: _Address, outcome: Link | Exception) -> None:
        address.dialing = False
        if isinstance(outcome, Exception):
            self._failed(address, outcome)
            return
        address.link = outcome
        self._owner.selector.register(outcome.socket, selectors.EVENT_READ, outcome)
        self.adopt(outcome, outcome.holding)
        outcome.ping(time.monotonic())
        with suppress(OSError):  # The next poll finds the connection broken.
            outcome.flush()

    def _failed(self, address: _Address, error: BaseException) -> None:
        address.link, address.error = None, error.with_traceback(None)
        address.redial_at = time.monotonic() + address.pause * (1 + random()) / 2
        address.pause = min(2 * address.pause, _LAST_REDIAL)

    def _distance(self, link: Link) -> float:
        return (link.holding.zone != self._options.zone) + self._tastes[link.holding.group]

    def _named(self, name: str | None) -> Link | None:
        return next((link for link in self.links if link.holding.name == name), None)

    def _recognizes(self, link: Link, holding: Holding) -> bool:
        """An address may have passed to another cluster's node, whose rows are another store's.

        A cluster gets a new number only if etcd loses it while all nodes are stopped. So that is believed once no old
        node is left, of a given address that caches one of the same databases.
        """
        known = self._known.latest
        if not known or known.cluster == holding.cluster:
            return True
        same_store = not set(known.databases).isdisjoint(holding.databases)
        return same_store and not self.links and link.addr in self._options.addrs
