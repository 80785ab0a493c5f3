"""Tests against scripted nodes, for what a real one cannot be made to do on cue."""

import asyncio
import json
import signal
import socket
import struct
import threading
import time
from base64 import b64encode
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Literal

import pytest

import freshet
from freshet import _wire as wire
from freshet._link import Link
from sandbox import PATIENCE, eventually

Reply = int | Literal["hold", "freeze", "garble"]
"""A status, or else what the node does in place of answering."""


def frame(kind: int, body: bytes = b"") -> bytes:
    return struct.pack("<IB", len(body) + 1, kind) + body


class FakeNode:
    """Holds every key. Its rows name its zone, but those of the table echo name their key."""

    def __init__(self, zone: str) -> None:
        self.zone = zone
        self.reply: Reply = wire.FOUND
        self.events: list[int] = [wire.FOUND]
        """The events that each new watch gets, in one reply."""
        self.watch_tokens: list[bytes] = []
        """The token that each new watch has come with."""
        self.news: list[tuple[int, bytes]] = []
        """Statuses and tokens for the latest watch, one for each reply."""
        self._watch_id = b""
        self.lease_ms = 1400
        self.delay = 0.0
        self.delays = 0
        """How often it has replied late."""
        self.cluster = "1"
        self.clock = time.monotonic_ns
        self.packets: list[int] = []
        """How many gets each packet had."""
        self.last_get = b""
        self.connections: list[socket.socket] = []
        self.server = socket.create_server(("127.0.0.1", 0))
        self.addr = f"127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def hang_up(self) -> None:
        for connection in self.connections:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                self.connections.append(self.server.accept()[0])
                threading.Thread(target=self._serve, args=[self.connections[-1]], daemon=True).start()

    def _serve(self, connection: socket.socket) -> None:
        ranges = b64encode(b"\xff" * 128).decode()
        holding = {"name": self.zone, "zone": self.zone, "group": 0, "ranges": ranges, "addrs": []}
        holding |= {"cluster": self.cluster, "databases": [self.cluster]}
        inbox, wall = wire.Inbox(), True
        with connection, suppress(OSError):
            connection.recv(512)
            connection.sendall(b"+OK read\r\n" + frame(wire.HOLDING, json.dumps(holding).encode()))
            while data := connection.recv(1 << 20):
                frames = inbox.push(data)
                self.packets += filter(None, [sum(kind == wire.GET for kind, _ in frames)])
                if self.reply == "freeze":
                    continue
                clocks = [self.clock(), *([time.time_ns()] if wall else [])]
                wall = False
                clock = frame(wire.CLOCK, struct.pack(f"<{len(clocks)}q", *clocks))
                replies = [self._reply(kind, body) for kind, body in frames]
                self.delays += self.delay > 0
                time.sleep(self.delay)
                connection.sendall(clock + b"".join(replies))

    def _reply(self, kind: int, body: bytes) -> bytes:
        if kind == wire.WATCH:
            return self._changes(body)
        return frame(wire.PONG) if kind == wire.PING else self._answer(body)

    def _changes(self, call: bytes) -> bytes:
        time.sleep(0.02)
        text, events = json.dumps({"from": self.zone}).encode(), b""
        if self.news and self._watch_id:
            status, token = self.news.pop(0)
            events = self._watch_id + struct.pack("<BHI16s", status, len(token), len(text), b"digest") + token + text
        while call:
            if not call[0]:
                key_bytes, token_bytes = struct.unpack_from("<HH", call, 5)
                self._watch_id, token = call[1:5], call[25 + key_bytes :][:token_bytes]
                self.watch_tokens.append(token)
                for status in self.events:
                    events += self._watch_id + struct.pack("<BHI16s", status, len(token), len(text), b"digest")
                    events += token + text
            call = call[5 if call[0] else 25 + sum(struct.unpack_from("<HH", call, 5)) :]
        return frame(wire.CHANGES, struct.pack("<H", self.lease_ms) + events)

    def _answer(self, get: bytes) -> bytes:
        self.last_get = get
        if isinstance(self.reply, str):
            return frame(wire.PENDING if self.reply == "hold" else wire.ANSWER, get[:4])
        text = json.dumps({"from": self.zone}) if self.reply == wire.FOUND else f"{self.zone} is too busy"
        if get[9:].startswith(b"echo:"):
            text = json.dumps({"key": get[9:][: get[7]].decode()})
        return frame(wire.ANSWER, get[:4] + struct.pack("<BHH", self.reply, 1900, 0) + text.encode())


class Pair:
    def __init__(self) -> None:
        self.near, self.far = FakeNode("near"), FakeNode("far")
        self.cache = freshet.connect([self.near.addr, self.far.addr], zone="near", timeout=PATIENCE)
        eventually("the near node is read", lambda: self.cache.get("t:1") == {"from": "near"})


@pytest.fixture
def pair() -> Iterator[Pair]:
    pair = Pair()
    with pair.cache, pair.near.server, pair.far.server:
        yield pair
        for node in (pair.near, pair.far):
            node.server.shutdown(socket.SHUT_RDWR)


Get = Callable[..., object]


@pytest.fixture(params=["blocking", "asyncio"])
def get(pair: Pair, request: pytest.FixtureRequest) -> Get:
    if request.param == "blocking":
        return lambda **options: pair.cache.get("t:1", **options)
    return lambda **options: asyncio.run(pair.cache.aget("t:1", **options))


def test_only_a_background_cache_marks_its_reads(pair: Pair) -> None:
    assert pair.near.last_get.endswith(b"t:1")
    with freshet.connect(pair.near.addr, timeout=PATIENCE, background=True) as cache:
        cache.get("t:2")
    assert pair.near.last_get[4] == wire.BOUNDED | 0x20
    assert pair.near.last_get.endswith(b"t:2" + struct.pack("<IH", 1, 0xFFFF))


@pytest.mark.parametrize("reply", ["freeze", "hold", "garble", wire.ELSEWHERE])
def test_another_node_answers_for_one_that_does_not(pair: Pair, get: Get, reply: Reply) -> None:
    pair.near.reply = reply
    assert get() == {"from": "far"}
    pair.near.reply = wire.FOUND
    pair.near.hang_up()
    eventually("the near node is read again", lambda: get() == {"from": "near"})


def test_a_silent_node_is_left_before_its_connection_is(pair: Pair, get: Get, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("freshet._dispatch._HANG_UP", float("inf"))
    pair.near.reply = "freeze"
    assert get() == {"from": "far"}


def test_a_slow_node_gets_only_pings_until_it_is_prompt_again(
    pair: Pair, get: Get, monkeypatch: pytest.MonkeyPatch
) -> None:
    judge, far = Link.judge, dict[Link, float]()

    def judge_as_on_an_idle_machine(link: Link, at: float) -> None:
        """There the far node gives each reply that it owes within 2 ms. At all other times it is judged as it is."""
        if link.addr == pair.far.addr:
            far.setdefault(link, link.probation.until)
            at = min(at, link.quiet_since + 0.002) if link._owed else at
        judge(link, at)

    monkeypatch.setattr(Link, "judge", judge_as_on_an_idle_machine)
    eventually("the far node is in good standing", lambda: get() and far and max(far.values()) < time.monotonic())
    pair.near.delay, pair.near.packets = 0.25, []
    eventually("it has been late often", lambda: get() and pair.near.delays >= 10)
    assert len(pair.near.packets) < 5
    pair.near.delay = 0
    eventually("it is read again", lambda: get() == {"from": "near"})
    assert {link: link.probation.until for link in far} == far


def test_a_session_that_no_join_makes_short_enough_is_refused_and_loses_no_part(pair: Pair, get: Get) -> None:
    token = ",".join(f"f1.{shard}.1.1.1" for shard in range(5000))
    with pair.cache.session(token) as session:
        with pytest.raises(freshet.InvalidError, match="cannot be joined"):
            get()
        with pytest.raises(freshet.InvalidError, match="cannot be joined"):
            next(iter(pair.cache.watch("t:1")))
        assert session.token == token
    assert b"f1." not in pair.near.last_get + pair.far.last_get
    with pair.cache.session(longest := token[:32_768].rpartition(",")[0]):
        assert get()
    assert longest.encode() in pair.near.last_get + pair.far.last_get


def test_a_refusal_gives_its_reason(pair: Pair, get: Get) -> None:
    pair.near.reply = pair.far.reply = wire.REFUSED
    with pytest.raises(freshet.RefusedError, match="is too busy") as caught:
        get()
    assert (caught.value.retryable, caught.value.key) == (True, "t:1")


@pytest.mark.parametrize("reply", ["hold", "freeze", wire.ELSEWHERE])
def test_a_read_fails_at_its_deadline(pair: Pair, get: Get, reply: Reply, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("freshet._waiting._GRACE", 10 * PATIENCE)
    pair.near.reply = pair.far.reply = reply
    with pytest.raises((freshet.RefusedError, freshet.UnavailableError), match="in time"):
        get(timeout=0.05)


def test_a_node_whose_clock_stood_still_is_not_believed(pair: Pair, get: Get) -> None:
    long_ago = time.monotonic_ns() - 1000 * 10**9
    pair.near.clock = lambda: long_ago
    assert get() == {"from": "far"}


def test_a_node_of_another_cluster_is_not_read(pair: Pair) -> None:
    pair.near.cluster = "2"
    pair.near.hang_up()
    eventually("the stranger is dialed twice", lambda: len(pair.near.connections) > 2)
    assert pair.cache.get("t:1") == {"from": "far"}


def test_closing_fails_the_waiting_reads(pair: Pair, get: Get) -> None:
    pair.near.reply = pair.far.reply = "hold"
    with ThreadPoolExecutor(3) as threads:
        pair.near.packets.clear()
        pair.far.packets.clear()
        reads = [threads.submit(get) for _ in range(3)]
        eventually("the reads are held", lambda: sum(pair.near.packets + pair.far.packets) >= 3)
        pair.cache.close()
    assert [type(read.exception()) for read in reads] == [freshet.ClosedError] * 3
    with pytest.raises(freshet.ClosedError):
        get()


def test_the_reads_of_one_turn_of_the_loop_share_packets(pair: Pair) -> None:
    async def together() -> list[freshet.Row | None]:
        return await asyncio.gather(*(pair.cache.aget(f"t:{i}") for i in range(100)))

    assert all(asyncio.run(together()))
    assert max(pair.near.packets + pair.far.packets) > 1


def test_an_interrupted_or_cancelled_read_harms_no_other(pair: Pair) -> None:
    def interrupt(*_: object) -> None:
        raise KeyboardInterrupt

    async def cancelled() -> None:
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(pair.cache.aget("t:1"), 0.01)

    pair.near.reply = pair.far.reply = "hold"
    asyncio.run(cancelled())
    before = signal.signal(signal.SIGALRM, interrupt)
    try:
        with pytest.raises(KeyboardInterrupt):  # noqa: PT012
            signal.setitimer(signal.ITIMER_REAL, 0.02)
            pair.cache.get("t:1")
    finally:
        signal.signal(signal.SIGALRM, before)
    pair.near.reply = pair.far.reply = wire.FOUND
    with ThreadPoolExecutor(2) as threads:
        assert all(threads.map(pair.cache.get, ["t:1"] * 20))


def test_connecting_fails_without_a_node_unless_it_is_put_off() -> None:
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        addr = f"127.0.0.1:{unused.getsockname()[1]}"
        with pytest.raises(freshet.UnavailableError, match=addr):
            freshet.connect(addr)
        with freshet.connect(addr, wait=False, timeout=0.05) as cache, pytest.raises(freshet.UnavailableError):
            cache.get("t:1")
