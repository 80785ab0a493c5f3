import asyncio
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from threading import Timer
from typing import Any

import pytest

import freshet
from sandbox import PATIENCE, PUT, Sandbox, eventually, eventually_beside, status_of

Updates = Iterator[freshet.Update]
Follow = Callable[[freshet.Watch], Updates]
new_ids = count(10_000)


@pytest.fixture(scope="module")
def box() -> Iterator[Sandbox]:
    with Sandbox("--shards", "1", "--nodes", "3", "--copies", "2", "--zones", "3", "--async", "--replicas", "1") as box:
        yield box


@pytest.fixture(scope="module")
def cache(box: Sandbox) -> freshet.Cache:
    return box.connect(zone="z0")


def by_asyncio(watch: freshet.Watch) -> Updates:
    loop, updates = asyncio.new_event_loop(), aiter(watch)
    try:
        while update := loop.run_until_complete(anext(updates, None)):
            yield update
    finally:
        loop.run_until_complete(loop.shutdown_asyncgens())
        loop.close()


@pytest.fixture(params=[iter, by_asyncio])
def follow(request: pytest.FixtureRequest) -> Iterator[Follow]:
    """Gives a watch's updates but for lapses, which a crowded machine can cause at any time."""

    def follow(watch: freshet.Watch) -> Updates:
        impatience = Timer(PATIENCE, watch.close)
        impatience.start()
        cleanups.callback(impatience.cancel)
        return (update for update in request.param(watch) if not isinstance(update.error, freshet.NotCurrentError))

    with ExitStack() as cleanups:
        yield follow


def test_a_watch_gives_the_row_now_and_after_each_change(box: Sandbox, cache: freshet.Cache, follow: Follow) -> None:
    sample = next(new_ids)
    updates = follow(cache.watch(f"samples:{sample}"))
    assert next(updates).row is None
    box.db().execute(r"INSERT INTO samples (id, photo) VALUES (%s, '\x00ff')", [sample])
    assert next(update.row for update in updates if update.row)["photo"] == b"\0\xff"
    box.db().execute("DELETE FROM samples")
    assert any(update.row is None for update in updates)


def test_a_wrong_key_a_close_and_a_closed_cache_each_end_a_watch(box: Sandbox, follow: Follow) -> None:
    cache = box.connect()
    with pytest.raises(freshet.InvalidError, match="nowhere"):
        next(follow(cache.watch("nowhere:1")))
    first, second = cache.watch("trips:1"), cache.watch("trips:1")
    updates = [follow(first), follow(second)]
    assert [next(each).row for each in updates] == [None, None]
    with pytest.raises(freshet.InvalidError, match="one loop"):
        next(follow(first))
    with ThreadPoolExecutor(2) as threads:
        waiting = [threads.submit(list, each) for each in updates]
        first.close()
        assert waiting[0].exception() is None
        cache.close()
        assert isinstance(waiting[1].exception(), freshet.ClosedError)
    with pytest.raises(freshet.ClosedError):
        next(follow(cache.watch("trips:1")))


def test_under_a_late_stream_a_watch_begins_from_its_session_and_gives_it_what_it_has_seen(
    box: Sandbox, cache: freshet.Cache, follow: Follow
) -> None:
    db = cache.wrap(box.db())

    def token_of_a_new_row() -> str:
        """The row is read from the database, ahead of the stream. Only a stall of seconds lets its token expire."""
        db.execute(PUT, [trip := next(new_ids), "another's"])
        with cache.session() as session:
            assert any(update.row for update in follow(cache.watch(f"trips:{trip}")))
            return session.token

    db.execute(PUT, [2, "old"])
    eventually("the row is cached", lambda: status_of(cache, 2) == "old")
    with box.delayed_stream():
        with cache.session():
            db.execute(PUT, [2, "own"])
            assert next(follow(cache.watch("trips:2"))).row["status"] == "own"
        eventually("a session gets a token", token_of_a_new_row)


@pytest.mark.parametrize("follow", [iter], indirect=True)
def test_a_watch_reports_a_write_that_a_failover_undoes_and_goes_on(
    box: Sandbox, cache: freshet.Cache, follow: Follow
) -> None:
    db = cache.wrap(box.db())
    db.execute(PUT, [100, "kept"])
    box.cut_off_replica("SELECT FROM trips WHERE id = 100")
    with cache.session():
        db.execute(PUT, [100, "undone"])
        updates = follow(cache.watch("trips:100"))
    assert next(updates).row["status"] == "undone"
    box.fault("{do: primary_crash, shard: 0, promote_after_s: 0}")
    update = next(update for update in updates if update.error or update.row["status"] != "undone")
    with pytest.raises(freshet.WriteLostError):
        _ = update.row
    assert next(updates).row["status"] == "kept"


def test_watches_leave_a_frozen_and_a_killed_node_and_say_so_while_no_node_answers(
    box: Sandbox, cache: freshet.Cache
) -> None:
    db, trips = cache.wrap(box.db()), range(1000, 4000)  # They do not fit in one call.
    with cache.session():
        db.execute("INSERT INTO trips SELECT unnest(%s::int[]), '0'", [list(trips)])
        watches = {trip: cache.watch(f"trips:{trip}") for trip in trips}
    seen, said = dict.fromkeys(trips, 0), dict[int, Any]()

    def note(trip: int, update: freshet.Update) -> None:
        if not update.error:
            assert (update.row["id"], int(update.row["status"]) >= seen[trip]) == (trip, True)
            seen[trip] = int(update.row["status"])
        said[trip] = update.error.code if update.error else seen[trip]

    def block(trip: int) -> None:
        for update in watches[trip]:
            note(trip, update)

    async def wait(trip: int) -> None:
        async for update in watches[trip]:
            note(trip, update)

    async def wait_for_the_rest() -> None:
        await asyncio.gather(*map(wait, trips[8:]))

    def all_say(wanted: object) -> None:
        eventually_beside(users, f"all say {wanted}", lambda: all(said.get(trip) == wanted for trip in trips))

    def write(revision: int) -> None:
        db.execute("UPDATE trips SET status = %s WHERE id >= 1000", [revision])
        all_say(revision)

    with ThreadPoolExecutor(9) as threads:
        users = [*(threads.submit(block, trip) for trip in trips[:8]), threads.submit(asyncio.run, wait_for_the_rest())]
        try:
            all_say(0)
            with box.frozen_node(0):
                write(1)
            with box.frozen_node(0), box.frozen_node(1), box.frozen_node(2):
                all_say("not_current")
            all_say(1)
            box.fault("{do: node_kill, node: 0}")
            write(2)
        finally:
            for watch in watches.values():
                watch.close()
