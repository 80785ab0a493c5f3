"""A proxy before PostgreSQL, which holds chosen messages until a test lets them go."""

import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from tempfile import TemporaryDirectory

import psycopg

CANCEL_REQUEST = (80877102).to_bytes(4, "big")


class Hold:
    def __init__(self) -> None:
        self.reached, self.released = threading.Event(), threading.Event()


class Relay:
    def __init__(self, dsn: str, server: socket.socket) -> None:
        target = psycopg.conninfo.conninfo_to_dict(dsn)
        if server.family == socket.AF_UNIX:
            host, _, port = server.getsockname().rpartition("/.s.PGSQL.")
        else:
            host, port = server.getsockname()
        self.dsn = psycopg.conninfo.make_conninfo(dsn, host=host, port=port, sslmode="disable", gssencmode="disable")
        self.holds: list[Hold] = []
        self.sent = b""
        """All that has reached PostgreSQL."""
        self._due: dict[bytes, Hold] = {}
        self._target = str(target["host"]), int(target["port"] or 0)
        threading.Thread(target=self._accept, args=[server], daemon=True).start()

    def hold(self, sign: bytes) -> Hold:
        """Holds a client's next message that has these bytes."""
        hold = self._due[sign] = Hold()
        self.holds.append(hold)
        return hold

    def _accept(self, server: socket.socket) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=[server.accept()[0]], daemon=True).start()

    def _serve(self, near: socket.socket) -> None:
        with near, socket.create_connection(self._target) as far:
            back = threading.Thread(target=self._pump, args=[far, near, False], daemon=True)
            back.start()
            self._pump(near, far, True)
            back.join()

    def _pump(self, source: socket.socket, sink: socket.socket, is_clients: bool) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                for sign in [sign for sign in list(self._due) if is_clients and sign in data]:
                    hold = self._due.pop(sign)
                    hold.reached.set()
                    hold.released.wait()
                if is_clients:
                    self.sent += data
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_WR)


@contextmanager
def relayed(dsn: str, family: socket.AddressFamily) -> Iterator[Relay]:
    with TemporaryDirectory() as folder, socket.socket(family) as server:
        server.bind(f"{folder}/.s.PGSQL.5432" if family == socket.AF_UNIX else ("127.0.0.1", 0))
        server.listen()
        relay = Relay(dsn, server)
        try:
            yield relay
        finally:
            server.shutdown(socket.SHUT_RDWR)
            for hold in relay.holds:
                hold.released.set()
