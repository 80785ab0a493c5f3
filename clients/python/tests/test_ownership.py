"""A connection, a lock and a watch belong to one process, and survive any exception."""

import asyncio
import gc
import json
import os
import socket
import ssl
import subprocess
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

import freshet
from freshet import _wire as wire
from freshet._tokens import Tokens
from interrupts import Lines
from sandbox import PATIENCE, eventually, run_green
from test_dispatch import Pair, frame, pair

__all__ = ["pair"]

KINDS = ["threads", "gevent", "eventlet"]


def echoes(cache: freshet.Cache, name: object) -> bool:
    return cache.get(f"echo:{name}") == {"key": f"echo:{name}"}


def test_an_exception_at_any_line_of_a_read_reaches_its_caller_and_harms_no_other_read(pair: Pair) -> None:
    lines = Lines()
    with ThreadPoolExecutor(1) as other, pair.cache.session("f1.0.1.1.1"):
        while lines.fired:
            raised = False
            try:
                with lines.next():
                    assert echoes(pair.cache, "interrupted")
            except TimeoutError:
                raised = True
            assert raised == lines.fired
            assert other.submit(echoes, pair.cache, len(lines.tried)).result()
    assert len(lines.tried) > 150


def test_a_handler_may_read_at_any_line_of_a_read(pair: Pair) -> None:
    inner = []
    lines = Lines(lambda: inner.append(echoes(pair.cache, "inner")))
    while lines.fired:
        with lines.next():
            assert echoes(pair.cache, "outer")
    assert inner == [True] * len(lines.tried)


def test_a_handler_may_close_the_cache_at_any_line_of_a_read(pair: Pair) -> None:
    lines = Lines(lambda: cache.close())
    while lines.fired:
        with freshet.connect(pair.near.addr, timeout=PATIENCE) as cache, suppress(freshet.ClosedError), lines.next():
            assert echoes(cache, "closed")
    assert len(lines.tried) > 150


def test_an_exception_at_any_line_of_a_watch_stops_no_other(pair: Pair) -> None:
    def first_row() -> object:
        return next(update.row for update in pair.cache.watch("t:1") if not update.error)

    bystander, lines = pair.cache.watch("t:2"), Lines()
    with ThreadPoolExecutor(2) as threads:
        heard: list[freshet.Update] = []
        following = threads.submit(lambda: list(map(heard.append, bystander)))
        try:
            while lines.fired:
                updates = iter(pair.cache.watch("t:1"))
                with suppress(TimeoutError), lines.next():
                    next(updates)
                del updates
            assert threads.submit(first_row).result(PATIENCE)
            eventually("the other watch is current", lambda: heard and not heard[-1].error)
            pair.near.reply = pair.far.reply = "freeze"
            eventually("the other watch is told of the silence", lambda: heard[-1].error)
        finally:
            bystander.close()
    assert following.exception() is None


def test_an_exception_at_any_line_leaves_a_session_as_before_or_as_after() -> None:
    lines = Lines()
    while lines.fired:
        tokens = Tokens("f1.0.1.1.1")
        with suppress(TimeoutError), lines.next():
            tokens.advance(tokens.begin(), "f1.0.1.1.2")
            tokens.forget(tokens.begin(), "f1.0.1.1.3")
        assert tokens.text in ("f1.0.1.1.1", "f1.0.1.1.2", "f1.0.1.1.3")


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_copy_of_a_link_gives_other_ids(pair: Pair) -> None:
    engine = pair.cache._engine.value
    assert engine
    link, (reading, writing) = engine.dispatcher.cluster.links[0], os.pipe()
    if (child := os.fork()) == 0:
        os.write(writing, json.dumps([link.new_id() for _ in range(100)]).encode())
        os._exit(0)
    os.waitpid(child, 0)
    assert {link.new_id() for _ in range(100_000)}.isdisjoint(json.loads(os.read(reading, 4096)))


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("program", ["forks", "forked_watch", "signals"])
def test_a_process_gets_its_own_replies(pair: Pair, kind: str, program: str) -> None:
    run_green(kind, program, pair.near.addr, pair.far.addr)


def test_a_daemon_keeps_its_files(pair: Pair) -> None:
    run_green("threads", "daemon", pair.near.addr, pair.far.addr)


@pytest.mark.parametrize("kind", KINDS)
def test_a_read_ends_though_a_frozen_node_takes_no_more_over_tls(kind: str, tmp_path: Path) -> None:
    cert, key = str(tmp_path / "node.crt"), str(tmp_path / "node.key")
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-out", cert, "-keyout", key], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cert, key)
    holding = {"name": "", "zone": "", "group": 0, "ranges": "/" * 172, "addrs": [], "cluster": "", "databases": []}
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(1) as thread:
        server.settimeout(PATIENCE)
        program = thread.submit(run_green, kind, "full_buffer", f"127.0.0.1:{server.getsockname()[1]}", cert)
        with context.wrap_socket(server.accept()[0], server_side=True) as connection:
            connection.sendall(b"+OK read\r\n" + frame(wire.HOLDING, json.dumps(holding).encode()))
            program.result()


@pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_loop_that_is_dropped_is_freed(pair: Pair) -> None:
    loop = asyncio.new_event_loop()
    assert loop.run_until_complete(pair.cache.aget("t:1"))
    dropped = weakref.ref(loop)
    del loop
    eventually("the loop is freed", lambda: gc.collect() >= 0 and dropped() is None)


def test_a_first_watch_doubts_a_node_whose_pause_the_reads_have_noticed(pair: Pair) -> None:
    long_ago = time.monotonic_ns() - 1000 * 10**9
    pair.near.clock = pair.far.clock = lambda: long_ago
    with pytest.raises(freshet.UnavailableError):
        pair.cache.get("t:1", timeout=0.2)
    assert isinstance(next(iter(pair.cache.watch("t:1"))).error, freshet.NotCurrentError)
