"""A token is parts joined by commas. Only nodes know what a part means, or how to merge two."""

import re
import secrets
import time
from collections.abc import Iterable, Mapping
from contextvars import ContextVar
from typing import NamedTuple

from ._cell import Cell
from ._errors import InvalidError
from ._join import is_note, joined

MAX_BYTES = 32_000
"""A longer session is joined."""
_MAX_SENT_BYTES = 32_768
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


def sendable(token: str) -> str:
    if len(token) > _MAX_SENT_BYTES:
        raise InvalidError(f"the session's token has more than {_MAX_SENT_BYTES} bytes, and cannot be joined")
    return token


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
    """A session's token as a read took it."""

    text: str
    version: int
    own_version: int = 0
    """For a watch, the version that its last row made. Its next row replaces those parts too."""


class _State(NamedTuple):
    """Each change makes a new one, with a higher version."""

    version: int
    parts: Mapping[str, int]
    """For each part, the version in which it last came."""
    text: str
    lost: Mapping[str, int]
    """For each part that was reported lost, the version in which that was."""
    last_loss: int

    def changed(self, kept: Mapping[str, int], added: Iterable[str]) -> "_State":
        version = self.version + 1
        parts = {**kept, **dict.fromkeys(added, version)}
        text = ",".join(parts)
        if len(text) > MAX_BYTES:
            parts = dict.fromkeys(joined(parts, MAX_BYTES // 2), version)
            text = ",".join(parts)
            version += 1  # They now stand for older parts too, so they must not pass for what this change has added.
        return _State(version, parts, text, self.lost, self.last_loss)

    def answered(self, sent: Sent, parts: Iterable[str]) -> "_State":
        kept = {part: came for part, came in self.parts.items() if sent.version < came != sent.own_version}
        return self.changed(kept, self.surviving(sent, parts))

    def surviving(self, sent: Sent, parts: Iterable[str]) -> Iterable[str]:
        """Leaves out those that have been reported lost since a read began."""
        if sent.version >= self.last_loss:
            return parts
        return [part for part in parts if self.lost.get(part, 0) <= sent.version]

    def with_strict_part(self) -> "_State":
        others = {part: came for part, came in self.parts.items() if not is_strict_part(part)}
        return self.changed(others, [strict_part(self.parts.keys() - others.keys())])


_EMPTY = _State(0, {}, "", {}, 0)


class Tokens:
    """The parts that one user has been given. A read sends them all, and its answer replaces exactly those.

    It does not replace a part that came again meanwhile, even with the same text: the node may have lowered a position
    that was not yet durable, and another read may have seen that position since. Each change is one step, so threads,
    signal handlers and forked processes may all use a Tokens.
    """

    def __init__(self, token: str = "") -> None:
        self._state = Cell(_EMPTY.changed({}, parts_of(token)) if token else _EMPTY)
        self._short_bytes = 0
        self._claimed_until = 0.0
        self.is_finished = False
        """Its block or its request has ended. It still keeps the tokens of later work."""

    def finish(self) -> None:
        self.is_finished = True

    @property
    def text(self) -> str:
        return self.begin().text

    @property
    def told_of_loss(self) -> bool:
        return self._state.value.last_loss > 0

    def claim_shortening(self, seconds: float) -> bool:
        """Whether the caller should have the token shortened. Nobody else is told to until it has grown again.

        Nor before the caller has had its time, or a crowd of watches would start a thread for each row.
        """
        size = len(self._state.value.text)
        if size <= self._short_bytes + _GROWTH_BYTES or time.monotonic() < self._claimed_until:
            return False
        self._short_bytes, self._claimed_until = size, time.monotonic() + seconds
        return True

    def end_shortening(self) -> None:
        self._claimed_until = 0.0

    def add(self, token: str) -> None:
        self._state.update(lambda state: state.changed(state.parts, parts_of(token)))

    def add_strict_part(self) -> None:
        """Makes the next reads reflect all that has been committed so far."""
        self._state.update(_State.with_strict_part)

    def begin(self) -> Sent:
        state = self._state.value
        return Sent(state.text, state.version)

    def advance(self, sent: Sent, *answers: str) -> bool:
        """Takes the tokens that a read, or the reads of a multi-get, were answered with.

        It returns False if they have a part which another read has since reported lost. A row may then be a discarded
        one, whose loss the session would never hear of, so it must be read again.
        """
        if not sent.text and not any(answers):
            return True
        parts = parts_of(",".join(answers))
        state = self._state.update(lambda state: state.answered(sent, parts))
        self._short_bytes = max(map(len, answers))
        return state.surviving(sent, parts) == parts

    def follow(self, sent: Sent, answer: str) -> Sent | None:
        """Takes a token that may spell lost parts anew, as a watch's or a shortened one may. It returns the next Sent.

        If a loss has been reported since sent was taken, it takes nothing and returns None.
        """
        parts = parts_of(answer)
        state = self._state.update(
            lambda state: state if state.last_loss > sent.version else state.answered(sent, parts)
        )
        if state.last_loss > sent.version:
            return None
        self._short_bytes = len(answer)
        return Sent(answer, sent.version, state.version)

    def forget(self, sent: Sent, answer: str) -> None:
        """Takes the token of a read that was told of a lost write. The lost parts stay out of other answers too."""
        had, has = set(parts_of(sent.text)), parts_of(answer)
        lost, new = had.difference(has), [part for part in has if part not in had]

        def change(state: _State) -> _State:
            kept = {part: came for part, came in state.parts.items() if part not in lost}
            state = state.changed(kept, state.surviving(sent, new))
            return state._replace(lost={**state.lost, **dict.fromkeys(lost, state.version)}, last_loss=state.version)

        self._state.update(change)

    def give_up(self, sent: Sent) -> None:
        """Puts the strict part in place of a token that the nodes cannot read."""
        self._state.update(lambda state: state.answered(sent, []).with_strict_part())


current: ContextVar[Tokens | None] = ContextVar("freshet.session", default=None)
"""The session of the code that is running. The caches of several stores share it, as they may share a token."""
