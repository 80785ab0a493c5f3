"""A token is parts joined by commas. Only nodes know what a part means, or how to merge two."""

import re
import secrets
import threading
import time
from collections.abc import Iterable
from contextvars import ContextVar
from typing import NamedTuple

_MAX_BYTES = 32_000
"""A node takes 32,768 bytes. This leaves room for a strict part."""
_GROWTH_BYTES = 1024
"""How far a session may grow beyond what a node last gave it, before one is asked to shorten it."""
_STRICT_PREFIX = "f1.65535.0.2147483648."

_part = re.compile(r"[^, ]+")
_well_formed = re.compile(r"f\d+\.[\w.-]+", re.ASCII)
_keyed = re.compile(r"(f1(?:\.[^.]+){4}|f2\.p(?:\.[^.]+){8}|f2\.[cm](?:\.[^.]+){9})\..*")
_strict_number = re.compile(re.escape(_STRICT_PREFIX) + r"([0-9a-f]{1,15})")


def parts_of(token: str) -> list[str]:
    return _part.findall(token)


def is_well_formed(token: str) -> bool:
    """Whether a token looks like one. A node has the last word."""
    return all(_well_formed.fullmatch(part) for part in parts_of(token))


def is_note(part: str) -> bool:
    """Notes are the Go client's records of one user's reads."""
    return part.startswith("f1.65534.")


def is_strict_part(part: str) -> bool:
    return part.startswith(_STRICT_PREFIX)


def without_key(part: str) -> str:
    """Returns a part that asks for at least as much, and names no key of the user's."""
    keyed = _keyed.fullmatch(part)
    return keyed[1] if keyed and not is_note(part) else part


def strict_part(held: Iterable[str], unix_ns: int | None = None) -> str:
    """Returns a part that can stand for any token. A node answers a read that brings it as a strict one, for 2 s.

    The node knows the part by its number, and merges two by keeping the higher. So the number is new, and above all
    that are held. Its lowest digits are random, or a process whose clock is behind could repeat another's number.
    """
    if unix_ns is None:
        unix_ns = time.time_ns() // 10**6 * 10**6 + secrets.randbelow(10**6)
    above = (int(found[1], 16) + 1 for part in held if (found := _strict_number.fullmatch(part)))
    return f"{_STRICT_PREFIX}{max([unix_ns // 8, *above]):x}"


class Sent(NamedTuple):
    """A session's token as a read took it. Reads are numbered from 1."""

    text: str
    read: int


class Tokens:
    """The parts that one user has been given. A read sends them all, and its answer replaces exactly those.

    It does not replace a part that came again meanwhile, even with the same text: the node may have lowered a position
    that was not yet durable, and another read may have seen that position since. Threads may share a Tokens.
    """

    def __init__(self, token: str = "") -> None:
        self.told_of_loss = False
        self._lock = threading.RLock()
        self._first_reads: dict[str, int] = {}
        """For each part, the first read that carries it."""
        self._reads = 0
        self._bytes = 0
        self._short_bytes = 0
        self._lost: set[str] = set()
        """The parts that were reported lost. Reads before _lost_from were sent with them."""
        self._lost_from = 0
        if token:
            self.add(token)

    @property
    def text(self) -> str:
        with self._lock:
            return ",".join(self._first_reads)

    def claim_shortening(self) -> bool:
        """Whether the caller should have the token shortened. Nobody else is told to until it has grown again."""
        if self._bytes <= self._short_bytes + _GROWTH_BYTES:
            return False
        self._short_bytes = self._bytes
        return True

    def add(self, token: str) -> None:
        with self._lock:
            self._add(parts_of(token))

    def add_strict_part(self) -> None:
        """Makes the next reads reflect all that has been committed so far."""
        with self._lock:
            earlier = [part for part in self._first_reads if is_strict_part(part)]
            self._hold(strict_part(earlier))
            self._drop(earlier)

    def begin(self) -> Sent:
        with self._lock:
            self._reads += 1
            return Sent(",".join(self._first_reads), self._reads)

    def advance(self, sent: Sent, *answers: str) -> bool:
        """Takes the tokens that a read, or the reads of a multi-get, were answered with.

        It returns False if they have a part which another read has since reported lost. A row may then be a discarded
        one, whose loss the session would never hear of, so it must be read again.
        """
        if not sent.text and not any(answers):
            return True
        with self._lock:
            parts = parts_of(",".join(answers))
            kept = [part for part in parts if part not in self._lost] if sent.read < self._lost_from else parts
            self._drop([part for part, first in self._first_reads.items() if first <= sent.read])
            self._add(kept)
            self._short_bytes = max(map(len, answers))
            return len(kept) == len(parts)

    def forget(self, sent: Sent, answer: str) -> None:
        """Is advance for a read that was told of a lost write. The lost parts stay out of other answers too."""
        with self._lock:
            lost = set(parts_of(sent.text)) - set(parts_of(answer))
            self._lost = self._lost | lost if sent.read < self._lost_from else lost
            self._lost_from = self._reads + 1
            self.told_of_loss = True
            self._drop(lost)
            self.advance(sent, answer)

    def shorten(self, sent: Sent, short: str) -> None:
        with self._lock:
            if sent.read >= self._lost_from:  # Otherwise it could bring a lost part back, in another spelling.
                self.advance(sent, short)

    def give_up(self, sent: Sent) -> None:
        """Puts the strict part in place of a token that the nodes cannot read."""
        with self._lock:
            self.advance(sent, "")
            self.add_strict_part()

    def _add(self, parts: list[str]) -> None:
        overflows = False
        for part in parts:
            if part in self._first_reads or self._bytes + len(part) < _MAX_BYTES:
                self._hold(part)
            else:
                overflows = True
        if overflows:
            self.add_strict_part()

    def _hold(self, part: str) -> None:
        if part not in self._first_reads:
            self._bytes += len(part) + 1
        self._first_reads[part] = self._reads + 1

    def _drop(self, parts: Iterable[str]) -> None:
        for part in parts:
            if self._first_reads.pop(part, None):
                self._bytes -= len(part) + 1


current: ContextVar[Tokens | None] = ContextVar("freshet.session", default=None)
"""The session of the code that is running. The caches of several stores share it, as they may share a token."""
