import asyncio
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

import freshet
from sandbox import Sandbox, eventually, eventually_beside, retried

KEYS = [f"trips:{trip}" for trip in range(8)]
BUMP = "UPDATE trips SET status = status::int + 1 RETURNING status::int"
Read = Callable[..., Any]


@pytest.fixture(scope="module")
def box() -> Iterator[Sandbox]:
    with Sandbox("--shards", "1", "--nodes", "3", "--copies", "2", "--zones", "3") as box:
        box.db().execute("INSERT INTO trips SELECT generate_series(0, 7), '0'")
        yield box


@pytest.fixture(scope="module")
def cache(box: Sandbox) -> freshet.Cache:
    cache = box.connect(zone="z0")
    retried(cache.get_many, KEYS, strict=True)
    return cache


def ways(cache: freshet.Cache) -> list[tuple[Read, Read]]:
    """Gives a snapshot and a causal read, blocking and then by asyncio."""
    return [
        (cache.get_snapshot, lambda key: cache.get(key, causal=True)),
        (lambda keys: asyncio.run(cache.aget_snapshot(keys)), lambda key: asyncio.run(cache.aget(key, causal=True))),
    ]


def test_a_snapshot_has_rows_lists_absent_rows_and_bytes_in_the_order_asked(box: Sandbox, cache: freshet.Cache) -> None:
    with cache.session():
        cache.wrap(box.db()).execute(
            r"INSERT INTO samples (id, photo) VALUES (1, '\x00ff'); INSERT INTO stops VALUES (1, 2)"
        )
        for snapshot, _ in ways(cache):
            absent, sample, stops, again = retried(snapshot, ["trips:99", "samples:1", "stops:1", "trips:99"])
            assert (absent, sample["photo"], stops, again) == (None, b"\0\xff", [{"trip": 1, "number": 2}], None)
            assert retried(snapshot, ["trips:99"]) == [None]
            assert snapshot([]) == []


def test_a_wrong_snapshot_or_causal_read_is_an_error_that_says_why(cache: freshet.Cache) -> None:
    wrong = {
        "nowhere": ["trips:1", "nowhere:1"],
        "NUL": ["trips:1\0trips:2"],
        "together": KEYS * 999,
        "list": "trips:1",
    }
    for snapshot, causal in ways(cache):
        for reason, keys in wrong.items():
            with pytest.raises(freshet.InvalidError, match=reason):
                retried(snapshot, keys)
        with pytest.raises(freshet.InvalidError, match="needs a session"):
            causal("trips:1")


def test_under_a_late_stream_a_session_has_its_write_and_what_it_has_seen(box: Sandbox, cache: freshet.Cache) -> None:
    db = cache.wrap(box.db())
    with box.delayed_stream():
        for sample, (snapshot, causal) in enumerate(ways(cache), 2):
            with cache.session():
                (written,) = db.execute(BUMP).fetchall()[0]
                assert [int(row["status"]) for row in retried(snapshot, KEYS)] == [written] * len(KEYS)
            # A row that no node has yet is read from the database, ahead of the stream.
            db.execute(f"INSERT INTO samples (id) VALUES ({sample}); {BUMP}")
            with cache.session():
                eventually("the transaction is seen", lambda: retried(causal, f"samples:{sample}"))  # noqa: B023
                assert [int(retried(causal, key)["status"]) for key in KEYS] == [written + 1] * len(KEYS)


def test_no_snapshot_is_torn_and_no_causal_read_goes_back_while_the_nearest_node_is_frozen_and_killed(
    box: Sandbox, cache: freshet.Cache
) -> None:
    seen, done = [0, 0], threading.Event()

    def write() -> None:
        db = box.db()
        while not done.is_set():
            db.execute(BUMP)

    def read(reader: int) -> None:
        snapshot, causal = ways(cache)[reader]
        with cache.session():
            while not done.is_set():
                revisions = [int(row["status"]) for row in retried(snapshot, KEYS)]
                assert len(set(revisions)) == 1
                revisions = [seen[reader], *revisions, *(int(retried(causal, key)["status"]) for key in KEYS)]
                assert revisions == sorted(revisions)
                seen[reader] = revisions[-1]

    def go_on() -> None:
        until = max(seen) + 200
        eventually_beside(users, "the readers go on", lambda: min(seen) > until)

    with ThreadPoolExecutor(3) as threads:
        users = [threads.submit(write), threads.submit(read, 0), threads.submit(read, 1)]
        try:
            go_on()
            with box.frozen_node(0):
                go_on()
            go_on()
            box.fault("{do: node_kill, node: 0}")
            go_on()
        finally:
            done.set()
    for user in users:
        user.result()
