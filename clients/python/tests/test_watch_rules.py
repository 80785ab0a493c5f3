"""Watches on scripted nodes."""

import socket
import struct
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import pytest

import freshet
from freshet import _wire as wire
from freshet._cluster import Known
from freshet._link import Link, Options
from freshet._requests import RequestTokens
from freshet._skew import Skew
from freshet._tokens import Tokens
from freshet._watch_wire import Event, parse_changes
from freshet._watcher import Watcher, _Set
from sandbox import PATIENCE, eventually, kinds
from test_dispatch import FakeNode, Pair, pair

__all__ = ["pair"]

A, B = "f1.0.1.1.1", "f1.1.1.1.1"


def first(cache: freshet.Cache) -> object:
    """Returns what a new watch says first: its row's zone, or its error's code."""
    update = next(iter(cache.watch("t:1")))
    return update.error.code if update.error else update.row["from"]


def test_a_watch_goes_to_another_node_when_the_first_turns_it_away(pair: Pair) -> None:
    eventually("the near node is watched", lambda: first(pair.cache) == "near")
    pair.near.events = [wire.ELSEWHERE]
    assert next(update.row for update in pair.cache.watch("t:1") if not update.error) == {"from": "far"}


@pytest.mark.parametrize("events", [[], [wire.REFUSED], [wire.FOUND, wire.REFUSED]])
def test_a_running_lease_does_not_cover_a_watch_whose_last_event_is_no_row(pair: Pair, events: list[int]) -> None:
    eventually("a lease runs", lambda: first(pair.cache) != "not_current")
    pair.near.events = pair.far.events = events
    assert first(pair.cache) == "not_current"


def test_a_crowd_shortens_the_lease_and_is_no_larger_than_can_be_told(
    pair: Pair, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("freshet._watch.TELL_THREAD", 0.7)
    pair.near.lease_ms = pair.far.lease_ms = 700
    watch = pair.cache.watch("t:1")
    updates = iter(watch)
    assert isinstance(next(updates).error, freshet.NotCurrentError)
    with pytest.raises(freshet.OverloadedError):
        first(pair.cache)

    def has_room() -> bool:
        with suppress(freshet.OverloadedError):
            return bool(first(pair.cache))
        return False

    watch.close()
    eventually("a watch that has left makes room", has_room)


def test_a_crowd_of_threads_does_not_queue_ahead_of_the_watchers_thread(pair: Pair) -> None:
    owner = pair.cache.watch("t:1")._find_watcher().owner
    lock, queue, lengths = owner._lock, [], []

    class SlowLock:
        def acquire(self, timeout: float) -> bool:
            queue.append(self)
            lengths.append(len(queue))
            lock.acquire()
            queue.pop()
            time.sleep(0.001)
            return True

        def release(self) -> None:
            lock.release()

    owner._lock = SlowLock()  # type: ignore[assignment]
    with ThreadPoolExecutor(50) as threads:
        list(threads.map(first, [pair.cache] * 50))
    assert len(lengths) >= 100
    assert max(lengths) <= 3  # One from each door, and that thread.


def test_a_lease_is_not_taken_from_a_node_whose_clock_stood_still(pair: Pair) -> None:
    eventually("a lease runs", lambda: first(pair.cache) != "not_current")
    long_ago = time.monotonic_ns() - 1000 * 10**9
    pair.near.clock = pair.far.clock = lambda: long_ago
    assert first(pair.cache) == "not_current"


def test_a_lease_ends_while_the_machine_is_suspended(pair: Pair, monkeypatch: pytest.MonkeyPatch) -> None:
    pair.near.lease_ms = pair.far.lease_ms = 65_000  # Longer than this test waits.
    watch = pair.cache.watch("t:1")
    updates, giving_up = iter(watch), threading.Timer(PATIENCE, watch.close)
    next(update for update in updates if not update.error)
    pair.near.reply = pair.far.reply = "freeze"
    clock = time.clock_gettime
    monkeypatch.setattr(time, "clock_gettime", lambda kind: clock(kind) + 3600)
    giving_up.start()
    try:
        assert isinstance(next(updates).error, freshet.NotCurrentError)
    finally:
        giving_up.cancel()


@pytest.fixture
def node() -> Iterator[tuple[FakeNode, Tokens, Iterator[freshet.Update]]]:
    """A session with two parts, whose watch has given its first row."""
    node = FakeNode("only")
    with node.server, freshet.connect(node.addr, timeout=PATIENCE) as cache, cache.session(f"{A},{B}") as session:
        updates = (each for each in cache.watch("t:1") if not isinstance(each.error, freshet.NotCurrentError))
        assert next(updates).row
        yield node, session._tokens, updates


def test_a_watch_gives_no_row_and_no_part_from_before_its_sessions_losses(node: Any) -> None:
    fake, tokens, updates = node
    fake.news.append((wire.FOUND, f"{A},{B}".encode()))
    tokens.forget(tokens.begin(), B)
    tokens.forget(tokens.begin(), "")
    assert next(updates).row
    assert (tokens.text, fake.watch_tokens[-1]) == ("", b"")


def test_a_watchs_row_replaces_the_part_of_its_last(node: Any) -> None:
    fake, tokens, updates = node
    for lsn in range(5, 8):
        fake.news.append((wire.FOUND, f"f1.0.1.1.{lsn}".encode()))
        assert next(updates).row
    assert tokens.text == "f1.0.1.1.7"


def test_a_watchs_row_replaces_no_write_that_was_joined_with_its_last() -> None:
    tokens = Tokens()
    sent = tokens.begin()
    tokens.add(",".join(f"f1.0.1.1.{lsn:x}" for lsn in range(0x1000, 0x1000 + 2280)))
    for lsn in (1, 2):
        sent = tokens.follow(sent, ",".join(f"f1.{shard}.1.1.{lsn}" for shard in range(1, 20))) or sent
        assert f"f1.0.1.1.{0x1000 + 2279:x}" in tokens.text.split(",")
        assert len(tokens.text) < 1000


def test_a_row_of_a_watch_that_is_adrift_makes_open_requests_strict() -> None:
    node, request = FakeNode("only"), RequestTokens("")
    try:
        with node.server, freshet.connect(node.addr, timeout=PATIENCE) as cache:
            watch = cache.watch("t:1")
            updates = (each for each in watch if not each.error)
            assert (next(updates).row, request.text) == ({"from": "only"}, "")
            node.news.append((wire.FOUND, A.encode()))
            next(update for update in updates if A in watch._tokens.text)
            assert kinds(request.text) == {"strict"}
    finally:
        request.finish()


def test_a_watch_sends_all_of_its_session_before_it_reports_a_loss(node: Any) -> None:
    fake, tokens, updates = node
    tokens.add("f1.0.1.1.9")
    fake.events = [wire.LOST]
    fake.news.append((wire.LOST, B.encode()))
    assert isinstance(next(updates).error, freshet.WriteLostError)
    assert b"f1.0.1.1.9" in fake.watch_tokens[-1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/V814.md")
def test_a_link_is_kept_while_its_reply_is_arriving() -> None:
    watcher, (ours, theirs) = Watcher(Options(("node:1",), None, None, None), Known()), socket.socketpair()
    dropped: list[BaseException] = []
    watcher._cluster.drop = lambda link, error: dropped.append(error)  # type: ignore[method-assign]
    with ours, theirs:
        ours.setblocking(False)
        link = Link("node:1", ours, None, False, watcher.owner)  # type: ignore[arg-type]
        watches = watcher._sets[link] = _Set(link)
        watches.call()
        theirs.sendall(wire.frame_head.pack(3_500_000, wire.CHANGES))
        for tenths in range(30):
            now = watches.calls[0].sent_at + tenths / 10
            theirs.sendall(bytes(1000))
            link.receive(watcher.dispatcher, now)
            watcher._tick(now, now)
    watcher.retire()
    assert not dropped


def test_the_time_that_a_node_has_lost_comes_off_a_lease_that_was_proved_before_it_woke() -> None:
    skew = Skew()
    skew.meet(1, 5, 0)
    skew.sample(3, 6)
    assert (skew.left(6, 1.5), skew.left(7, 1.5)) == (0.5, 1.5)


def test_a_changed_byte_gives_an_event_within_the_frame_or_an_error_that_drops_the_link() -> None:
    body = bytes.fromhex(f"7805 07000000 00 0100 02000000 {'01' * 16} 66 7b7d")
    assert parse_changes(body) == (1.4, [Event(7, wire.FOUND, b"\1" * 16, "f", b"{}")])
    for place, byte in (divmod(change, 256) for change in range(len(body) * 256)):
        with suppress(ValueError, struct.error):
            (event,) = parse_changes(body[:place] + bytes([byte]) + body[place + 1 :])[1]
            assert event.token.encode() + event.text == (body[:place] + bytes([byte]) + body[place + 1 :])[-3:]
