"""The binary protocol's bytes, as docs/protocol.md describes them."""

import json
from base64 import b64decode
from binascii import crc_hqx
from struct import Struct
from typing import Final, Literal, NamedTuple

# These are plain integers, since looking up an enum's member would be a measurable part of a read.
GET: Final = 1
ANSWER: Final = 2
PENDING: Final = 3
PING: Final = 6
PONG: Final = 7
DRAIN: Final = 9
CLOCK: Final = 10
TYPES: Final = 11
HOLDING: Final = 13
WATCH: Final = 20
CHANGES: Final = 21

Mode = Literal[0, 1, 2, 3, 4, 5, 6]
BOUNDED: Final = 0
SESSION: Final = 1
STRICT: Final = 2
SHARD_OF: Final = 3
JOIN: Final = 4
CAUSAL: Final = 5
SNAPSHOT: Final = 6

FOUND: Final = 0
ABSENT: Final = 1
REFUSED: Final = 2
ELSEWHERE: Final = 3
INVALID: Final = 4
LOST: Final = 5
UNCHANGED: Final = 6

MAX_KEY_BYTES: Final = 1024
MAX_SNAPSHOT_BYTES: Final = 32_000
"""With the longest token, keys of this many bytes fit in one frame."""
SEPARATOR: Final = b"\0"
"""It stands between the keys of a snapshot, and between its rows."""
_MAX_FRAME_BYTES: Final = (4 << 20) + (128 << 10)
_HAS_LOT: Final = 0x40
_HAS_CLIENT: Final = 0x20
_IN_BACKGROUND: Final = b"\x01\0\0\0\xff\xff"
"""Client 1, with the count of waiting reads that marks a background read."""
_LENGTH_BYTES: Final = 4
_FIXED_BYTES: Final = 9
"""Gets and answers start with an id, a code, milliseconds and a length."""

frame_head = Struct("<IB")
_pack_get = Struct("<IBIBHH").pack
_unpack_answer = Struct("<IBHH").unpack_from
unpack_id = Struct("<I").unpack_from
unpack_nanoseconds = Struct("<q").unpack_from

PING_FRAME: Final = frame_head.pack(1, PING)


class Holding(NamedTuple):
    """What a node says of itself."""

    name: str
    zone: str
    group: int
    ranges: bytes
    """A bit for each 16 slots."""
    addrs: list[str]
    cluster: str
    databases: list[str]


def greeting(password: str | None) -> bytes:
    words = [b"FRESHET", b"2", *([password.encode()] if password else [])]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%b\r\n" % (len(word), word) for word in words)


def get_frame(
    get_id: int, mode: Mode, wait_ms: int, key: bytes, token: bytes, lot: int, background: bool = False
) -> bytes:
    rest = key + token + lot.to_bytes(2, "little") if lot else key + token
    code = mode | _HAS_LOT if lot else mode
    if background:
        code, rest = code | _HAS_CLIENT, rest + _IN_BACKGROUND
    return _pack_get(1 + _FIXED_BYTES + len(rest), GET, get_id, code, wait_ms, len(key)) + rest


def parse_answer(body: bytes) -> tuple[int, int, int, str, bytes]:
    """Returns the id, the status, the freshness in milliseconds, the next token, and the row or the reason."""
    get_id, status, fresh_ms, token_bytes = _unpack_answer(body)
    end = _FIXED_BYTES + token_bytes
    if end > len(body) or status > LOST:
        raise ValueError("an answer is malformed")
    return get_id, status, fresh_ms, body[_FIXED_BYTES:end].decode("ascii") if token_bytes else "", body[end:]


def parse_holding(body: bytes) -> Holding:
    said = json.loads(body)
    ranges = b64decode(said["ranges"]).ljust(128, b"\0")
    return Holding(said["name"], said["zone"], said["group"], ranges, said["addrs"], said["cluster"], said["databases"])


class Inbox:
    """Cuts a stream into frames."""

    def __init__(self) -> None:
        self._pieces: list[bytes] = []
        self._missing = 0

    def push(self, data: bytes) -> list[tuple[int, bytes]]:
        """Returns the kind and the body of each frame that the data completes."""
        if self._pieces:
            self._pieces.append(data)
            self._missing -= len(data)
            if self._missing > 0:
                return []
            data = b"".join(self._pieces)
            self._pieces = []
        frames = []
        start, size = 0, len(data)
        while start < size:
            end = body = start + _LENGTH_BYTES + 1
            if body <= size:
                length, kind = frame_head.unpack_from(data, start)
                if not 0 < length <= _MAX_FRAME_BYTES:
                    raise ValueError(f"a frame cannot have {length} bytes")
                end += length - 1
            if end > size:
                self._pieces, self._missing = [data[start:]], end - size
                break
            frames.append((kind, data[body:end]))
            start = end
        return frames


def slot_of(key: bytes) -> int:
    """Returns a key's slot in Redis Cluster: the CRC-16 of the key, or of its part in braces."""
    start = key.find(b"{") + 1
    if start and (end := key.find(b"}", start)) > start:
        key = key[start:end]
    return crc_hqx(key, 0) & 16383
