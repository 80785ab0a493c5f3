"""What a read asks of the dispatcher, and what it gets back."""

from collections.abc import Callable, Sequence
from random import randrange
from typing import TYPE_CHECKING, NamedTuple

from . import _wire as wire
from ._errors import FreshetError, InvalidError
from ._rows import Tables
from ._tokens import sendable

if TYPE_CHECKING:
    from ._link import Link


def encoded(key: str) -> bytes:
    try:
        key_bytes = key.encode()
    except (AttributeError, UnicodeError):
        raise InvalidError(f'{key!r} is no key; a key is a string, such as "trips:42"') from None
    if len(key_bytes) > wire.MAX_KEY_BYTES:
        raise InvalidError(f"a key may have at most {wire.MAX_KEY_BYTES} bytes", key)
    return key_bytes


class Answer(NamedTuple):
    """Any answer but a refusal or a redirection."""

    status: int
    token: str
    text: bytes
    tables: Tables


Outcome = Answer | FreshetError | None
"""None if the call has not ended."""


class Batch:
    """The gets of one read, whose caller waits for all of them."""

    __slots__ = ("deadline", "left", "lot", "mode", "outcomes", "token", "wake")

    def __init__(self, size: int, mode: wire.Mode, token: str, deadline: float) -> None:
        self.mode = mode
        self.token = sendable(token).encode()
        self.deadline = deadline
        """By time.monotonic()."""
        self.lot = randrange(1, 1 << 16) if size > 1 else 0
        self.outcomes: list[Outcome] = [None] * size
        self.left = size
        self.wake: Callable[[Batch], object] | None = None
        """Called under the owner's lock when nothing is left."""

    def calls(self, keys: Sequence[str]) -> list["Call"]:
        return [Call(self, index, key) for index, key in enumerate(keys)]


def renewed(calls: list["Call"]) -> list["Call"]:
    """Returns the same gets in a new batch, which shares nothing with the old."""
    old = calls[0].batch
    return Batch(len(calls), old.mode, old.token.decode(), old.deadline).calls([call.key for call in calls])


class Call:
    """One key of a batch, in the dispatcher's care."""

    __slots__ = ("awaited", "batch", "doubted", "ended", "index", "key", "key_bytes", "refusal", "slot", "tried")

    def __init__(self, batch: Batch, index: int, key: str) -> None:
        self.batch = batch
        self.index = index
        self.key = key
        self.slot: int | None = None
        """None if any node will do."""
        if batch.mode == wire.SNAPSHOT:
            self.key_bytes = key.encode()
            if len(self.key_bytes) > wire.MAX_SNAPSHOT_BYTES:
                raise InvalidError(f"a snapshot's keys may have at most {wire.MAX_SNAPSHOT_BYTES} bytes together")
            self.slot = wire.slot_of(self.key_bytes.partition(wire.SEPARATOR)[0])
        else:
            self.key_bytes = encoded(key)
            if batch.mode != wire.SHARD_OF and batch.mode != wire.JOIN:
                self.slot = wire.slot_of(self.key_bytes)
        self.ended = False
        self.awaited = 0
        """How many attempts are counted on."""
        self.tried: tuple[Link, ...] = ()
        """The nodes that the call has moved on from."""
        self.doubted: Link | None = None
        """The node whose delay or refusal led to a second opinion."""
        self.refusal: str | None = None

    def leave(self, link: "Link") -> None:
        if link not in self.tried:
            self.tried += (link,)


class Attempt:
    """One get on one link."""

    __slots__ = ("abandoned", "call", "held_since", "sent_at")

    def __init__(self, call: Call, sent_at: float) -> None:
        self.call = call
        self.sent_at = sent_at
        self.held_since: float | None = None
        """When the get arrived, by the node's clock, if the node has said that it must wait."""
        self.abandoned = False
        """Its answer is no longer counted on, since the node fell silent."""
