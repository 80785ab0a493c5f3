import asyncio
import os
import shutil
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import freshet
from sandbox import PUT, ROOT, Sandbox, aretried, astatus_of, eventually, retried, status_of


def test_values_arrive_exactly(box: Sandbox, cache: freshet.Cache) -> None:
    big = 2**62 + 2
    with cache.session():
        cache.wrap(box.db()).execute(
            r"""INSERT INTO samples VALUES (%s, '{1, -9007199254740993}', 12345678901234567890.10, 1e300,
            '2024-02-29 10:00:00.123456+00', 'AAEC 🚕', '\x0001ff', '{{"\\x02", NULL}}', ('AAEC', '\x03'),
            '{"big": 123456789012345678901234567890, "text": "AAEC"}')""",
            [big],
        )
        assert retried(cache.get, freshet.key("samples", big)) == {
            "id": big,
            "counts": [1, -9007199254740993],
            "fare": "12345678901234567890.10",
            "ratio": 1e300,
            "at": "2024-02-29T10:00:00.123456Z",
            "note": "AAEC 🚕",
            "photo": b"\x00\x01\xff",
            "photos": [[b"\x02", None]],
            "stamp": {"name": "AAEC", "seal": b"\x03"},
            "extra": {"big": 123456789012345678901234567890, "text": "AAEC"},
        }


def test_a_large_row_a_list_and_an_absent_row_are_read(box: Sandbox, cache: freshet.Cache) -> None:
    long = "é" * 1_500_000
    with cache.session():
        db = cache.wrap(box.db(1))
        db.execute(PUT, [1001, long])
        db.execute("INSERT INTO stops VALUES (7, 2), (7, 1)")
        stops = [{"trip": 7, "number": 1}, {"trip": 7, "number": 2}]
        assert [status_of(cache, 1001)] == [long]
        assert retried(cache.get_list, "stops:7") == asyncio.run(aretried(cache.aget_list, "stops:7")) == stops
        assert retried(cache.get_many, ["stops:8", "trips:-1"]) == [[], None]
        assert cache.get_many([]) == []


def test_a_wrong_call_is_an_error_that_says_why(cache: freshet.Cache) -> None:
    with pytest.raises(freshet.InvalidError, match="trips:42"):
        cache.get("trips:042")
    with cache.session("f1.0.1.1.1"), pytest.raises(freshet.InvalidError) as caught:
        cache.get_many(["trips:x", "tirps:1"])
    assert (caught.value.key, caught.value.retryable) == ("trips:x", False)
    calls: list[tuple[Callable[..., object], object]] = [
        (cache.shard_of, "trips:x"),
        (cache.get, 42),
        (cache.get, "trips:\ud800"),
        (cache.get, "trips:" + "1" * 70_000),
        (cache.get, "stops:1"),
        (cache.get_list, "trips:1"),
        (cache.get_many, "trips:1"),
        (cache.session, "no token"),
        (freshet.connect, "no port"),
        (freshet.connect, []),
    ]
    for call, argument in calls:
        with pytest.raises(freshet.InvalidError):
            retried(call, argument)
    with pytest.raises(freshet.InvalidError):
        cache.get("trips:1", timeout=float("nan"))


def test_a_session_of_many_writes_stays_short_and_its_multi_get_has_them(box: Sandbox, cache: freshet.Cache) -> None:
    shards = [cache.wrap(box.db(shard)) for shard in range(2)]
    with cache.session() as session:
        for trip in range(100):
            shards[retried(cache.shard_of, f"trips:{trip}")].execute(PUT, [trip, "many"])
        eventually("the token is short", lambda: len(session.token) < 2048)
    with cache.session(session.token) as resumed:
        rows = asyncio.run(aretried(cache.aget_many, [f"trips:{trip}" for trip in range(100)]))
        assert rows == [{"id": trip, "status": "many"} for trip in range(100)]
        assert len(resumed.token) < 2048
    assert asyncio.run(aretried(cache.ashard_of, "trips:7")) == 1


def test_a_token_that_the_nodes_cannot_read_does_not_fail_the_session(
    box: Sandbox, cache: freshet.Cache, trip: int
) -> None:
    box.db().execute(PUT, [trip, "new"])
    with cache.session("f1.nonsense") as session:
        assert status_of(cache, trip) == "new"
        assert "nonsense" not in session.token


def test_a_strict_read_has_anyones_write(box: Sandbox, cache: freshet.Cache, trip: int) -> None:
    box.db().execute(PUT, [trip, "new"])
    assert retried(cache.get, f"trips:{trip}", strict=True) == {"id": trip, "status": "new"}


def test_threads_and_event_loops_share_a_cache_but_no_session(box: Sandbox, cache: freshet.Cache) -> None:
    def user(trip: int) -> None:
        assert cache.current_session is None
        db = cache.wrap(box.db(1))
        with cache.session():
            for revision in map(str, range(5)):
                db.execute(PUT, [trip, revision])
                for _ in range(10):
                    assert status_of(cache, trip) == asyncio.run(astatus_of(cache, trip)) == revision

    with cache.session() as outer, ThreadPoolExecutor(4) as threads:
        list(threads.map(user, range(2001, 2017, 2)))
    assert outer.token == ""


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_process_reads_beside_its_parent(cache: freshet.Cache, trip: int) -> None:
    done = threading.Event()

    def keep_reading() -> None:
        while not done.is_set():
            assert status_of(cache, trip) == "old"

    with ThreadPoolExecutor(2) as threads:
        readers = [threads.submit(keep_reading) for _ in range(2)]
        try:
            for _ in range(5):
                if (child := os.fork()) == 0:
                    right = False
                    try:
                        right = status_of(cache, trip) == "old" and asyncio.run(astatus_of(cache, -1)) is None
                        cache.close()
                    finally:
                        os._exit(0 if right else 1)
                assert os.waitpid(child, 0)[1] == 0
        finally:
            done.set()
    assert [reader.result() for reader in readers] == [None, None]
    assert status_of(cache, trip) == "old"


def test_the_wheel_runs_the_example_outside_the_checkout(box: Sandbox, tmp_path: Path) -> None:
    def run(*command: str | Path) -> str:
        environment = {**os.environ, "PYTHONPATH": "site"}
        return subprocess.check_output([sys.executable, *command], cwd=tmp_path, env=environment, text=True)

    run("-m", "pip", "wheel", "--no-index", "--no-build-isolation", ROOT / "clients/python")
    run("-m", "pip", "install", "--no-index", "--target", "site", *tmp_path.glob("*.whl"))
    assert (tmp_path / "site/freshet/py.typed").exists()
    shutil.copy(ROOT / "examples/python/main.py", tmp_path)
    assert run("main.py", box.info_file).splitlines() == [
        f"wrote {status}, read {status} of trip 1792000031379712217" for status in ["requested", "riding", "done"]
    ]
