"""The frames that watches use, as docs/protocol.md describes them."""

from struct import Struct
from typing import Final, NamedTuple

from . import _wire as wire

NO_DIGEST: Final = bytes(16)
MAX_CALL_BYTES: Final = (64 << 10) - 5
"""A frame may have 64 KiB, with its header."""

_add = Struct("<BIHH16s")
_remove = Struct("<BI")
_lease = Struct("<H")
_event = Struct("<IBHI16s")


class Event(NamedTuple):
    id: int
    status: int
    digest: bytes
    token: str
    text: bytes
    """The row, or the reason why there is none."""


def add_entry(watch_id: int, key: bytes, token: str, digest: bytes) -> bytes:
    return _add.pack(0, watch_id, len(key), len(token), digest) + key + token.encode()


def remove_entry(watch_id: int) -> bytes:
    return _remove.pack(1, watch_id)


def parse_changes(body: bytes) -> tuple[float, list[Event]]:
    """Returns the lease in seconds, and the events."""
    events, start = [], _lease.size
    while start < len(body):
        watch_id, status, token_bytes, text_bytes, digest = _event.unpack_from(body, start)
        token = start + _event.size
        text = token + token_bytes
        start = text + text_bytes
        if start > len(body) or status > wire.UNCHANGED:
            raise ValueError("an event is malformed")
        events.append(Event(watch_id, status, digest, body[token:text].decode("ascii"), body[text:start]))
    return _lease.unpack_from(body)[0] / 1000, events
