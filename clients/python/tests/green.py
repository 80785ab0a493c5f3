"""Programs for test_ownership.py, which each need a process: green.py gevent|eventlet|threads PROGRAM ARGUMENT..."""

import importlib
import sys

if sys.argv[1] == "gevent":
    importlib.import_module("gevent.monkey").patch_all()
elif sys.argv[1] == "eventlet":
    importlib.import_module("eventlet").monkey_patch()

import os
import random
import signal
import ssl
import tempfile
import threading
import time
from contextlib import suppress

import freshet

PATIENCE = 60


def forks(*addrs: str) -> None:
    """Forks while reads are in flight. Greenlets go on with them in the child."""
    cache, rows, done = freshet.connect(addrs, timeout=PATIENCE), list[bool](), False

    def read(reader: int) -> None:
        while not done:
            key = f"echo:{os.getpid()}.{reader}.{len(rows)}"
            try:
                rows.append(cache.get(key) == {"key": key})
            except freshet.FreshetError:
                rows.append(False)

    def go_on() -> None:
        goal = len(rows) + 40
        while len(rows) < goal:
            time.sleep(0.001)

    readers = [threading.Thread(target=read, args=[number]) for number in range(8)]
    for reader in readers:
        reader.start()
    for _ in range(10):
        go_on()
        if (child := os.fork()) == 0:
            if sys.argv[1] == "threads":
                threading.Thread(target=read, args=[0]).start()
            go_on()
            os._exit(0 if all(rows) else 1)
        assert os.waitpid(child, 0)[1] == 0
    done = True
    for reader in readers:
        reader.join()
    assert all(rows)


def forked_watch(*addrs: str) -> None:
    cache = freshet.connect(addrs, timeout=PATIENCE)
    rows = (update.row for update in cache.watch("t:1") if not update.error)
    next(rows)
    if (child := os.fork()) == 0:
        signal.alarm(PATIENCE)
        os._exit(0 if next(rows) else 1)
    assert os.waitpid(child, 0)[1] == 0


def daemon(*addrs: str) -> None:
    cache = freshet.connect(addrs, timeout=PATIENCE)
    if child := os.fork():
        assert os.waitpid(child, 0)[1] == 0
        return
    os.closerange(3, 1024)
    files = [tempfile.TemporaryFile() for _ in range(8)]  # noqa: SIM115
    before = [os.fstat(file.fileno()).st_ino for file in files]
    assert cache.get("echo:1") == {"key": "echo:1"}
    importlib.import_module("freshet._owner").close_inherited()
    importlib.import_module("gc").collect()
    assert [os.fstat(file.fileno()).st_ino for file in files] == before


def signals(*addrs: str) -> None:
    """A real handler raises at random moments, in whichever greenlet runs."""
    cache, chance, is_armed = freshet.connect(addrs, timeout=PATIENCE), random.Random(1), False

    def on_alarm(*_: object) -> None:
        nonlocal is_armed
        was_armed, is_armed = is_armed, False
        frame = sys._getframe(1)
        if was_armed and frame.f_globals["__name__"].startswith("freshet."):  # Greenlets' hubs survive no exception.
            raise TimeoutError("the job took too long")

    signal.signal(signal.SIGALRM, on_alarm)
    for job in range(300):
        with suppress(TimeoutError):
            is_armed = True
            signal.setitimer(signal.ITIMER_REAL, chance.uniform(0.0001, 0.002))
            while is_armed:
                assert cache.get(f"echo:{job}") == {"key": f"echo:{job}"}
        assert cache.get(f"echo:after{job}") == {"key": f"echo:after{job}"}


def full_buffer(addr: str, cert: str) -> None:
    with (
        freshet.connect(addr, tls=ssl.create_default_context(cafile=cert)) as cache,
        suppress(freshet.UnavailableError),
    ):
        cache.get_many([f"t:{number:0900}" for number in range(10_000)])


def write(dsn: str) -> None:
    psycopg, cache = importlib.import_module("psycopg"), freshet.connect("127.0.0.1:1", wait=False, timeout=PATIENCE)
    with cache.wrap(psycopg.connect(dsn, autocommit=True)) as db, cache.session() as session:
        db.execute("INSERT INTO uncached DEFAULT VALUES")
    assert session.token.startswith("f1.0.")


globals()[sys.argv[2]](*sys.argv[3:])
