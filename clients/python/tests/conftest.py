from collections.abc import Iterator

import pytest

import freshet
from sandbox import PUT, Sandbox, eventually, retried, status_of


@pytest.fixture(scope="session")
def box() -> Iterator[Sandbox]:
    with Sandbox("--shards", "2", "--nodes", "3", "--copies", "2", "--zones", "3") as box, box.delayed_stream():
        yield box


@pytest.fixture(scope="session")
def cache(box: Sandbox) -> freshet.Cache:
    return box.connect([box.info["nodes"][0]["addr"].replace("127.0.0.1", "localhost")], zone="z1")


@pytest.fixture(scope="session")
def trips(box: Sandbox, cache: freshet.Cache) -> Iterator[int]:
    ids = range(10_000, 10_200, 2)  # Even ids are the first shard's.
    box.db().cursor().executemany(PUT, [(trip, "old") for trip in ids])
    keys = [f"trips:{trip}" for trip in ids]
    eventually("the trips are cached", lambda: all(retried(cache.get_many, keys)))
    return iter(ids)


@pytest.fixture
def trip(cache: freshet.Cache, trips: Iterator[int]) -> int:
    """A cached trip whose status is "old", on the shard whose stream is late."""
    trip = next(trips)
    assert status_of(cache, trip) == "old"
    return trip
