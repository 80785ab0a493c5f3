"""One connection to one node. Only dialing blocks. The owner's lock guards all else."""

import os
import re
import socket
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from selectors import EVENT_READ, EVENT_WRITE
from typing import Protocol, TypeVar

from . import _wire as wire
from ._calls import Attempt, Call
from ._errors import InvalidError
from ._owner import Owner, wait_for
from ._probation import Probation
from ._rows import Tables, with_types
from ._skew import Skew

T = TypeVar("T")

_DIAL = 5.0
_PATIENCE = 0.003
"""A node is silent once it has owed a reply for this many seconds, and three usual round trips."""
_LAPSE = 3
"""A silence of this many patiences would have made reads late."""
_MAX_USUAL = 0.1
_MAX_WAIT_MS = 3000
_MAX_REPLY_BYTES = 512
_RECEIVE_BYTES = 64 << 10
_NOT_READY = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
_WANTED: dict[type, int] = {ssl.SSLWantReadError: EVENT_READ, ssl.SSLWantWriteError: EVENT_WRITE}


@dataclass(frozen=True)
class Options:
    addrs: tuple[str, ...]
    password: str | None = field(repr=False)
    tls: ssl.SSLContext | None
    zone: str | None
    background: bool = False


class RejectionError(Exception):
    """The node and this client do not belong together, so another dial would fail too."""


class Events(Protocol):
    def held(self, link: "Link", holding: wire.Holding) -> None: ...
    def answered(self, link: "Link", attempt: Attempt, status: int, token: str, text: bytes) -> None: ...


def split_address(addr: str) -> tuple[str, int]:
    found = re.fullmatch(r"(?:\[(.+)\]|([^:/]+)):(\d{1,5})", addr)
    if not found or int(found[3]) >= 1 << 16:
        raise InvalidError(f'the address {addr!r} is not host:port, such as "127.0.0.1:7400"')
    return found[1] or found[2], int(found[3])


def dial(addr: str, options: Options, owner: Owner) -> "Link":
    host, port = split_address(addr)
    connection = socket.create_connection((host, port), _DIAL)
    deadline = time.monotonic() + _DIAL

    def when_ready(use: Callable[..., T], *args: object, event: int = EVENT_READ) -> T:
        """A blocking call would go on in a forked process, if a greenlet made it."""
        while True:
            owner.check()
            try:
                return use(*args)
            except _NOT_READY as error:
                wanted = _WANTED.get(type(error), event)
            if not wait_for(connection.fileno(), wanted, deadline - time.monotonic()):
                raise TimeoutError("timed out")

    def read(size: int) -> bytes:
        data = b""
        while len(data) < size and (piece := when_ready(connection.recv, size - len(data))):
            data += piece
        return data

    try:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        if options.tls:
            connection = options.tls.wrap_socket(connection, server_hostname=host, do_handshake_on_connect=False)
        connection.setblocking(False)
        owner.keep(connection)
        if options.tls:
            when_ready(connection.do_handshake)  # type: ignore[attr-defined]
        greeting, reply = bytearray(wire.greeting(options.password)), b""
        while greeting:
            when_ready(_send, connection, greeting, event=EVENT_WRITE)
        while len(reply) < _MAX_REPLY_BYTES and not reply.endswith(b"\n") and (byte := read(1)):
            reply += byte
        _check_reply(reply.decode(errors="replace").strip())
        length = read(4)
        frames = wire.Inbox().push(length + read(min(int.from_bytes(length, "little"), 1 << 22)))
        if not frames or frames[0][0] != wire.HOLDING:
            raise ValueError("it hung up, or its first frame is no holding")
        return Link(addr, connection, wire.parse_holding(frames[0][1]), options.background, owner)
    except BaseException:
        owner.close(connection)
        raise


def _send(connection: socket.socket, outbox: bytearray) -> None:
    sent = connection.send(outbox)
    if not sent:  # Gevent's TLS says so in place of raising.
        raise BlockingIOError
    del outbox[:sent]


def _check_reply(reply: str) -> None:
    if not reply:
        raise ConnectionError("it hung up; do both ends agree on TLS?")
    if reply.startswith("-NOPROTO"):
        raise RejectionError("it is older than release 0.6; upgrade the nodes first")
    if reply.startswith(("-WRONGPASS", "-NOAUTH")):
        raise RejectionError(f"it says {reply[1:]}")
    if not reply.startswith("+OK"):
        raise ConnectionError(f"it replied {reply!r} to the greeting")


class Link:
    def __init__(
        self, addr: str, connection: socket.socket, holding: wire.Holding, background: bool, owner: Owner
    ) -> None:
        self.addr = addr
        self.socket = connection
        self.holding = holding
        self.skew = Skew()
        """The cluster replaces this with the node's own, which outlasts connections."""
        self.attempts: dict[int, Attempt] = {}
        self.tables: Tables = {}
        self.outbox = bytearray()
        self.open = True
        self.quiet_since = inf
        """Since when the node has owed a reply and sent nothing."""
        self.silent = False
        self.overtaken = False
        """Another node has answered one of its reads during this silence, so this process is not to blame."""
        self.probation = Probation()
        self.draining = False
        self.changed: Callable[[bytes], None] | None = None
        """Takes the body of each reply to a call on the watches."""
        self.stalls = 0
        """How many more of the reads that this node held or refused another node has answered."""

        self._owner = owner
        self._background = background
        self._encrypted = isinstance(connection, ssl.SSLSocket)
        self._inbox = wire.Inbox()
        self._last_id = int.from_bytes(os.urandom(4), "little")
        self._owed = 0
        """The node replies to each get and ping at once. This counts those that it has yet to."""
        self._usual = 0.0
        self._pinged_at: float | None = None
        self._arrived = 0.0
        """The node's clock when it got the requests whose replies come next."""
        self._wall: float | None = None
        """The node's wall clock at that moment, if that has yet to be compared."""

    @property
    def patience(self) -> float:
        return _PATIENCE + 3 * self._usual

    def new_id(self) -> int:
        """Only its id ties a reply to a call. So another link, or a forked copy of this one, counts from elsewhere."""
        self._last_id += 1
        return (self._last_id + os.getpid() * 0x9E3779B1) & 0xFFFFFFFF

    def send(self, call: Call, now: float) -> None:
        batch = call.batch
        # The node gives up a little sooner than we do, so that its reason arrives in time.
        left_ms = (batch.deadline - now) * 1000
        wait_ms = min(int(left_ms - 20), _MAX_WAIT_MS) if left_ms > 160 else max(int(left_ms * 7 / 8), 0)
        get_id = self.new_id()
        self.attempts[get_id] = Attempt(call, now)
        self._owed += 1
        self.outbox += wire.get_frame(
            get_id, batch.mode, wait_ms, call.key_bytes, batch.token, batch.lot, self._background
        )

    def ping(self, now: float) -> None:
        """Makes the node owe a reply, so that its silence would show."""
        if not self._owed:
            self._owed = 1
            self._pinged_at = now
            self.outbox += wire.PING_FRAME

    def judge(self, polled_after: float) -> None:
        """Judges the node's silence up to a time, since when its socket has been polled."""
        quiet = polled_after - self.quiet_since
        if quiet <= self.patience:
            return
        self.silent = True
        suspect = self.overtaken or polled_after < self.probation.until
        if suspect and quiet > _LAPSE * self.patience:
            self.probation.impose(polled_after)

    def lease_length(self, sent_at: float, lease: float) -> float:
        """How long the lease in the reply at hand lasts, from when its call was sent."""
        return self.skew.left(self._arrival(sent_at), lease)

    def flush(self) -> None:
        """Writes as much of the outbox as the socket takes."""
        try:
            while self.outbox:
                self._owner.check()
                _send(self.socket, self.outbox)
        except _NOT_READY:
            pass
        if self.quiet_since == inf and self._owed:
            self.quiet_since = time.monotonic()

    def receive(self, events: Events, now: float) -> None:
        """Handles what the socket has."""
        while self.open:
            self._owner.check()
            try:
                data = self.socket.recv(_RECEIVE_BYTES)
            except _NOT_READY:
                return
            if not data:
                raise ConnectionError("it hung up")
            # A pong may lie unread until the next upkeep, and a node on probation must not teach us patience.
            if self.quiet_since < now and self._pinged_at is None and now >= self.probation.until:
                self._time_round_trip(now - self.quiet_since)
            self.silent = self.overtaken = False
            for kind, body in self._inbox.push(data):
                if kind == wire.ANSWER:
                    self._answer(events, body)
                elif kind == wire.CLOCK:
                    self._arrived = wire.unpack_nanoseconds(body)[0] / 1e9
                    if len(body) >= 16:
                        self._wall = wire.unpack_nanoseconds(body, 8)[0] / 1e9
                else:
                    self._handle(events, kind, body)
                    if not self.open:
                        return
            self.quiet_since = now if self._owed else inf
            # TLS gives one record at a time, and the socket does not show what it has already taken in.
            if not self._encrypted and len(data) < _RECEIVE_BYTES:
                return

    def _time_round_trip(self, took: float) -> None:
        if took > _PATIENCE:  # A stall must not make the next hedge late, so it counts only up to a limit.
            took = min(took, 2 * self.patience, _MAX_USUAL)
        self._usual += (took - self._usual) / 16

    def _answer(self, events: Events, body: bytes) -> None:
        get_id, status, fresh_ms, token, text = wire.parse_answer(body)
        attempt = self.attempts[get_id]
        arrived = self._replied(attempt.sent_at) if attempt.held_since is None else attempt.held_since
        is_row = status <= wire.ABSENT and attempt.call.batch.mode != wire.JOIN
        if is_row and self.skew.doubts(arrived, fresh_ms / 1000):
            status = wire.ELSEWHERE
        events.answered(self, attempt, status, token, text)
        del self.attempts[get_id]

    def _handle(self, events: Events, kind: int, body: bytes) -> None:
        """Handles the rarer frames. A newer node may send kinds that this client can do without."""
        if kind == wire.PENDING:
            attempt = self.attempts[wire.unpack_id(body)[0]]
            attempt.held_since = self._replied(attempt.sent_at)
        elif kind == wire.PONG and self._pinged_at is not None:
            self._replied(self._pinged_at)
            self._pinged_at = None
        elif kind == wire.TYPES:
            self.tables = with_types(self.tables, body)
        elif kind == wire.HOLDING:
            events.held(self, wire.parse_holding(body))
        elif kind == wire.DRAIN:
            self.draining, self.probation.until = True, inf
        elif kind == wire.CHANGES and self.changed:
            self.changed(body)

    def _replied(self, sent_at: float) -> float:
        """Notes a request's first reply, and returns when the request arrived, by the node's clock."""
        self._owed -= 1
        return self._arrival(sent_at)

    def _arrival(self, sent_at: float) -> float:
        """Compares the node's clock with ours, by the request whose reply is at hand."""
        if self._wall is None:
            self.skew.sample(sent_at, self._arrived)
        else:
            sent_by_wall = time.time() - (time.monotonic() - sent_at)
            self.skew.meet(sent_at, self._arrived, sent_by_wall - self._wall)
            self._wall = None
        return self._arrived
