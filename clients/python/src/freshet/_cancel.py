"""Asks the server to cancel a query, and never blocks.

A request cannot be called back once it is sent, and cancels whatever runs when it arrives. So these objects outlast
the call that made them, until the server has hung up on them. With psycopg's own, a timeout would lose that knowledge.
"""

import ctypes
import re
import socket
import struct
import sys
from functools import cache
from selectors import EVENT_READ, EVENT_WRITE
from typing import Protocol

import psycopg
from psycopg import pq
from psycopg.pq.abc import PGconn

from ._interrupts import is_interrupt

_CANCEL_REQUEST_CODE = 80877102


class Request(Protocol):
    events: int
    """What the descriptor must be ready for before the next step, or 0 when the request has ended."""

    @property
    def descriptor(self) -> int: ...
    @property
    def is_sent(self) -> bool: ...
    def step(self) -> None: ...
    def close(self) -> None: ...


def start_cancelling(pgconn: PGconn) -> Request | None:
    """Returns None if no request can be made. The query then ends in its own time."""
    try:
        return _LibpqRequest(pgconn) if psycopg.capabilities.has_cancel_safe() else _PlainRequest(pgconn)
    except Exception as error:
        if is_interrupt(error):
            raise
        return None


class _LibpqRequest:
    def __init__(self, pgconn: PGconn) -> None:
        self._connection = pgconn.cancel_conn()
        self._connection.start()
        self.events = EVENT_WRITE if self._connection.status != pq.ConnStatus.BAD else 0

    @property
    def descriptor(self) -> int:
        return self._connection.socket

    @property
    def is_sent(self) -> bool:
        return self._connection.status == pq.ConnStatus.AWAITING_RESPONSE

    def step(self) -> None:
        wanted: dict[int, int] = {pq.PollingStatus.READING: EVENT_READ, pq.PollingStatus.WRITING: EVENT_WRITE}
        self.events = wanted.get(self._connection.poll(), 0)

    def close(self) -> None:
        self.events = 0
        self._connection.finish()


class _PlainRequest:
    """Before release 17 libpq has only PQcancel, which waits with no limit. Some builds of psycopg hold the GIL too."""

    def __init__(self, pgconn: PGconn) -> None:
        self._packet = struct.pack(">iiii", 16, _CANCEL_REQUEST_CODE, pgconn.backend_pid, _secret_key(pgconn))
        family, address = _server_of(pgconn)
        self._socket = socket.socket(family)
        self._socket.setblocking(False)
        self._socket.connect_ex(address)
        self.events, self.is_sent = EVENT_WRITE, False

    @property
    def descriptor(self) -> int:
        return self._socket.fileno()

    def step(self) -> None:
        try:
            if not self.is_sent:
                self.events, self.is_sent = EVENT_READ, True
                self._socket.send(self._packet)
            elif not self._socket.recv(512):
                self.events = 0
        except OSError as error:
            if is_interrupt(error):
                raise
            self.events = self.events if isinstance(error, BlockingIOError) else 0

    def close(self) -> None:
        self.events = 0
        self._socket.close()


def _server_of(pgconn: PGconn) -> tuple[socket.AddressFamily, str | tuple[str, int]]:
    port, folder = int(pgconn.port or 5432), pgconn.host.decode()
    if address := pgconn.hostaddr.decode():
        return socket.AF_INET6 if ":" in address else socket.AF_INET, (address, port)
    return socket.AF_UNIX, re.sub("^@", "\0", f"{folder}/.s.PGSQL.{port}")


class _Address(ctypes.Structure):
    _fields_ = (("storage", ctypes.c_long * (128 // ctypes.sizeof(ctypes.c_long))), ("length", ctypes.c_uint32))


class _PGcancel(ctypes.Structure):
    """How libpq's struct begins in all releases before 17. No function gives the key."""

    _fields_ = (("address", _Address), ("pid", ctypes.c_int), ("key", ctypes.c_int))


@cache
def _libpq() -> ctypes.CDLL:
    """The very library that psycopg uses. A compiled module's handle finds the symbols of what it is linked with."""
    module = sys.modules[pq.PGconn.__module__]
    library = ctypes.CDLL(module.impl.libname if pq.__impl__ == "python" else module.__file__)
    library.PQgetCancel.restype = ctypes.POINTER(_PGcancel)
    return library


def _secret_key(pgconn: PGconn) -> int:
    cancel = _libpq().PQgetCancel(ctypes.c_void_p(pgconn.pgconn_ptr))  # type: ignore[attr-defined]
    try:
        if cancel.contents.pid != pgconn.backend_pid:
            raise LookupError("this libpq keeps its key elsewhere")
        return int(cancel.contents.key)
    finally:
        _libpq().PQfreeCancel(cancel)
