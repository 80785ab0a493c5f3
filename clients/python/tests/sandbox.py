"""A real cluster, and all that the tests have opened on it."""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import psycopg

import freshet

T = TypeVar("T")
Db = psycopg.Connection[Any]

TESTS = Path(__file__).parent
ROOT = TESTS.parents[2]
FRESHET = os.environ.get("FRESHET", str(ROOT / "bin/freshet"))
PATIENCE = 60.0
"""This only bounds how long a failing test hangs."""
PUT = "INSERT INTO trips VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET status = excluded.status"


def eventually(what: str, holds: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + PATIENCE
    while not (value := holds()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)
    return value


def eventually_beside(users: "Sequence[Future[None]]", what: str, holds: Callable[[], object]) -> None:
    """Is eventually that fails as soon as one of some threads ends."""
    eventually(what, lambda: holds() or any(user.done() for user in users))
    assert [user.result() for user in users if user.done()] == []


def retried(call: Callable[..., T], *args: object, **options: object) -> T:
    """Repeats a call while it is refused, as a crowded machine can make any. A refusal leaves the session as it was."""
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        with suppress(freshet.RefusedError):
            return call(*args, **options)
        time.sleep(0.02)
    return call(*args, **options)


async def aretried(call: Callable[..., Awaitable[T]], *args: object) -> T:
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        with suppress(freshet.RefusedError):
            return await call(*args)
    return await call(*args)


def status_of(cache: freshet.Cache, trip: int) -> str | None:
    return (retried(cache.get, f"trips:{trip}") or {}).get("status")


async def astatus_of(cache: freshet.Cache, trip: int) -> str | None:
    return (await aretried(cache.aget, f"trips:{trip}") or {}).get("status")


def kinds(token: str) -> set[str]:
    """Says which of the strict part and a database's token a session holds."""
    return {"strict" if part.startswith("f1.65535.") else "token" for part in token.split(",") if part}


def free_addr() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def run_green(kind: str, program: str, *arguments: str) -> None:
    """Runs a program of green.py, under gevent, eventlet or threads."""
    environment = {**os.environ, "PYTHONPATH": str(TESTS.parent / "src"), "EVENTLET_NO_GREENDNS": "yes"}
    command = [sys.executable, "-W", "ignore", str(TESTS / "green.py"), kind, program, *arguments]
    subprocess.run(command, env=environment, check=True, timeout=3 * PATIENCE)


def stop(child: subprocess.Popen[bytes]) -> None:
    child.terminate()
    child.wait()


class Sandbox(ExitStack):
    def __init__(self, *flags: str) -> None:
        super().__init__()
        self.dir = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="freshet-python-")))
        self.info_file = self.dir / "sandbox.json"
        self._log = self.enter_context(tempfile.NamedTemporaryFile("ab"))  # noqa: SIM115
        files: list[str | Path] = ["--schema", TESTS / "schema.sql", "--tables", TESTS / "tables.yaml"]
        ports = os.environ.get("FRESHET_PORTS", "12000-29999")
        try:
            child = self.spawn(FRESHET, "sandbox", "up", "--dir", self.dir, "--ports", ports, *files, *flags)
            eventually("the sandbox is up", lambda: self.info_file.exists() or child.poll() is not None)
            assert child.poll() is None, self.log
        except BaseException:
            self.close()
            raise

    @property
    def info(self) -> Any:
        return json.loads(self.info_file.read_text())

    @property
    def log(self) -> str:
        return Path(self._log.name).read_text(errors="replace")

    def dsn(self, shard: int = 0, role: str = "primary") -> str:
        return str(next(each["dsn"] for each in self.info["shards"][shard]["members"] if each["role"] == role))

    def spawn(self, *command: str | Path) -> subprocess.Popen[bytes]:
        child = subprocess.Popen(command, stdout=self._log, stderr=self._log)
        self.callback(stop, child)
        return child

    def connect(self, addrs: list[str] | None = None, **options: Any) -> freshet.Cache:
        addrs = addrs or [node["addr"] for node in self.info["nodes"]]
        return self.enter_context(freshet.connect(addrs, **{"timeout": PATIENCE, **options}))

    def db(self, shard: int = 0, role: str = "primary", *, autocommit: bool = True) -> Db:
        return self.enter_context(closing(psycopg.connect(self.dsn(shard, role), autocommit=autocommit)))

    def fault(self, yaml: str) -> None:
        subprocess.run([FRESHET, "sandbox", "fault", "--dir", self.dir, yaml], check=True, capture_output=True)

    def cut_off_replica(self, query: str) -> None:
        """Stops replication, once a query finds a row on the replica. A failover then undoes later writes."""
        replica = self.db(role="replica")
        eventually("the replica has the row", lambda: replica.execute(query).rowcount == 1)
        replica.execute("ALTER SYSTEM SET primary_conninfo = ''")
        replica.execute("SELECT pg_reload_conf()")
        eventually("the replica is cut off", lambda: replica.execute("TABLE pg_stat_wal_receiver").rowcount == 0)

    @contextmanager
    def frozen_node(self, number: int) -> Iterator[None]:
        pid = self.info["nodes"][number]["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    @contextmanager
    def delayed_stream(self) -> Iterator[None]:
        """Holds back the changes of the first shard, so that only a token can make a read see a write at once."""

        def begun() -> int:
            return sum("stream_delay" in line and "begins" in line for line in self.log.splitlines())

        before = begun()
        yaml = "{do: stream_delay, shards: [0], delay_s: 1, for_s: 3600}"
        child = self.spawn(FRESHET, "sandbox", "fault", "--dir", self.dir, yaml)
        try:
            eventually("the delay begins", lambda: begun() > before)
            yield
        finally:
            stop(child)


@contextmanager
def stalled_replicas(other: Db) -> Iterator[None]:
    senders = other.execute("SELECT pid FROM pg_stat_replication WHERE sync_state <> 'async'").fetchall()
    try:
        for (pid,) in senders:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for (pid,) in senders:
            os.kill(pid, signal.SIGCONT)


@contextmanager
def other_database(box: Sandbox, token: str | None) -> Iterator[str]:
    """Gives the address of a database that has no freshet.token, or one with this body."""
    dsn = psycopg.conninfo.make_conninfo(box.dsn(), dbname="template1")
    with psycopg.connect(dsn, autocommit=True) as db:
        db.execute("CREATE SCHEMA freshet; CREATE TABLE freshet.rows (id int)")
        if token:
            db.execute(f"CREATE FUNCTION freshet.token() RETURNS text LANGUAGE sql AS $$ {token} $$")
        try:
            yield dsn
            assert db.execute("TABLE freshet.rows").fetchall() == [(1,)]
        finally:
            db.execute("DROP SCHEMA freshet CASCADE")


DYING = "SELECT pg_terminate_backend(pg_backend_pid()); SELECT pg_sleep(60)::text"
"""The body of a freshet.token whose connection dies."""
