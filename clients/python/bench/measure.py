"""Measures what a read costs this process, beside redis-py from Valkey, and what a lost node costs.

./check measure cpu
./check measure faults COPIES [FAULT...]
./check measure watches COPIES
"""

import asyncio
import json
import multiprocessing
import random
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from itertools import chain, count, starmap
from math import inf
from multiprocessing.synchronize import Barrier, Event
from statistics import median, quantiles
from typing import Any, NamedTuple

import freshet
from sandbox import PATIENCE, Sandbox, eventually, free_addr, retried

ROWS = 2000
ROUNDS = 9
SECONDS = 0.4
FILL = f"INSERT INTO trips SELECT id, repeat(md5(id::text), 12) FROM generate_series(0, {ROWS}) id"
Read = Callable[[str], Any]


def random_id() -> int:
    """A few keys are far busier than the rest."""
    return int(ROWS ** random.random()) - 1


def warm(box: Sandbox) -> dict[str, str]:
    """Has every zone read all rows, and returns them."""
    keys = [f"trips:{trip}" for trip in range(ROWS)]
    for node in box.info["nodes"]:
        with box.connect(zone=node["zone"]) as cache:
            rows = retried(cache.get_many, keys, strict=True)
    return dict(zip(keys, map(json.dumps, rows), strict=True))


def blocking_cost(read: Read, callers: int, pause: float, scope: Callable[[], Any]) -> float:
    """Returns the microseconds of CPU for each read."""
    before, end = time.process_time(), time.monotonic() + SECONDS

    def call(_: int) -> int:
        reads = 0
        with scope():
            while time.monotonic() < end:
                trip = random_id()
                assert read(f"trips:{trip}")["id"] == trip
                reads += 1
                if pause:
                    time.sleep(pause)
        return reads

    with ThreadPoolExecutor(callers) as threads:
        reads = sum(threads.map(call, range(callers)))
    return (time.process_time() - before) / reads * 1e6


async def async_cost(read: Read, callers: int, pause: float, scope: Callable[[], Any]) -> float:
    before, end = time.process_time(), time.monotonic() + SECONDS

    async def call() -> int:
        reads = 0
        with scope():
            while time.monotonic() < end:
                trip = random_id()
                assert (await read(f"trips:{trip}"))["id"] == trip
                reads += 1
                if pause:
                    await asyncio.sleep(pause)
        return reads

    reads = sum(await asyncio.gather(*(call() for _ in range(callers))))
    return (time.process_time() - before) / reads * 1e6


def cpu() -> None:
    import redis.asyncio

    with Sandbox("--shards", "1", "--nodes", "3", "--zones", "3") as box, asyncio.Runner() as runner:
        box.db().execute(FILL)
        port = free_addr().partition(":")[2]
        box.spawn("valkey-server", "--port", port, "--bind", "127.0.0.1", "--save", "", "--dir", box.dir)
        eventually("Valkey listens", lambda: "Ready to accept" in box.log)
        url = f"redis://127.0.0.1:{port}"
        valkey: Any = redis.Redis.from_url(url)
        avalkey: Any = redis.asyncio.Redis.from_url(url, max_connections=1000)
        valkey.mset(warm(box))

        async def aread(key: str) -> Any:
            return json.loads(await avalkey.get(key))

        def run_async(*args: Any) -> float:
            return runner.run(async_cost(*args))

        kinds: list[tuple[str, Callable[..., float], str, Read, int]] = [
            ("threads", blocking_cost, "get", lambda key: json.loads(valkey.get(key)), 16),
            ("tasks", run_async, "aget", aread, 64),
        ]
        for name, cost, ours, theirs, many in kinds:
            for callers, pause in [(1, 0.005), (1, 0), (many, 0)]:
                rounds = []
                for _ in range(ROUNDS):
                    # A cache is open only for its own rounds, or its pings would be charged to redis-py.
                    with box.connect() as cache:
                        own = [cost(getattr(cache, ours), callers, pause, way) for way in (nullcontext, cache.session)]
                    rounds.append([*own, cost(theirs, callers, pause, nullcontext)])
                plain, session, rival = (median(column) for column in zip(*rounds, strict=True))
                worst = max(max(each[:2]) / each[2] for each in rounds)
                print(
                    f"{callers:2} {name}, pause {pause}: {plain:.0f} µs, in a session {session:.0f}, redis-py"
                    f" {rival:.0f}; ratios {plain / rival:.2f} and {session / rival:.2f}, at worst {worst:.2f}"
                )


RATE = 1000
LATE = 0.01
FAULTS = {
    "none": None,
    "frozen": "{do: node_pause, node: 0, for_s: 5}",
    "killed": "{do: node_kill, node: 0, for_s: 5}",
    "slow": "{do: node_throttle, node: 0, for_s: 12, share: 0.1}",
}


def schedule(began: float, first: int, step: int, done: Event) -> Iterator[tuple[float, int]]:
    """Gives the time at which each of one caller's reads is due, and its trip."""
    for number in count(first, step):
        if done.is_set():
            return
        yield began + number / RATE, random_id()


def waits_of_threads(cache: freshet.Cache, done: Event) -> list[float]:
    began, callers = time.monotonic(), 16

    def wait_of(due: float, trip: int) -> float:
        time.sleep(max(due - time.monotonic(), 0))
        with suppress(freshet.FreshetError):
            assert (cache.get(f"trips:{trip}") or {})["id"] == trip
            return time.monotonic() - due
        return inf

    def call(first: int) -> list[float]:
        return list(starmap(wait_of, schedule(began, first, callers, done)))

    with ThreadPoolExecutor(callers) as threads:
        return list(chain.from_iterable(threads.map(call, range(callers))))


async def waits_of_tasks(cache: freshet.Cache, done: Event) -> list[float]:
    waits = []

    async def read(due: float, trip: int) -> None:
        try:
            assert (await cache.aget(f"trips:{trip}") or {})["id"] == trip
            waits.append(time.monotonic() - due)
        except freshet.FreshetError:
            waits.append(inf)

    async with asyncio.TaskGroup() as tasks:
        for due, trip in schedule(time.monotonic(), 0, 1, done):
            await asyncio.sleep(due - time.monotonic())
            tasks.create_task(read(due, trip))
    return waits


def offer_reads(kind: str, addrs: list[str], fault: str, ready: Barrier, done: Event) -> None:
    """Is one application, which prefers the node that is struck. A read with no answer within 10 ms is lost."""
    with freshet.connect(addrs, zone="z0") as cache:
        ready.wait()
        waits = waits_of_threads(cache, done) if kind == "threads" else asyncio.run(waits_of_tasks(cache, done))
    lost = sum(wait > LATE for wait in waits) / RATE
    print(f"{fault}, {kind}: lost_s {lost:.3f} of {len(waits) / RATE:.0f}, {waits.count(inf)} failed", flush=True)


def faults(copies: str, *chosen: str) -> None:
    """Counts lost reads from just before each fault until 10 s after its end."""
    processes = multiprocessing.get_context("spawn")
    with Sandbox("--shards", "1", "--nodes", "3", "--zones", "3", "--copies", copies) as box:
        box.db().execute(FILL)
        for fault in chosen or FAULTS:
            warm(box)
            ready, done = processes.Barrier(3), processes.Event()
            terms = ([node["addr"] for node in box.info["nodes"]], fault, ready, done)
            apps = [processes.Process(target=offer_reads, args=(kind, *terms)) for kind in ("threads", "tasks")]
            try:
                for app in apps:
                    app.start()
                ready.wait(PATIENCE)
                time.sleep(0.5)
                if yaml := FAULTS[fault]:
                    box.fault(yaml)
                time.sleep(10)
            finally:
                done.set()
            for app in apps:
                app.join()
                assert app.exitcode == 0


class Said(NamedTuple):
    revision: int
    at: float
    lapsed: bool


async def watch_through(fault: str | None, box: Sandbox, cache: freshet.Cache) -> str:
    """Watches all rows, and writes one after another.

    A write is missed if 2 s later its watcher has neither it nor an error.
    """
    db, revisions = box.db(), count(1)
    db.execute("UPDATE trips SET status = '0'")
    await asyncio.sleep(2)
    said: dict[int, Said] = {}
    lapses: list[float] = []
    waits: list[float] = []

    async def follow(trip: int) -> None:
        last = Said(0, 0, False)
        async for update in cache.watch(f"trips:{trip}"):
            if last.lapsed:
                lapses.append(time.monotonic() - last.at)
            revision = last.revision if update.error else int(update.row["status"])
            assert revision >= last.revision
            last = said[trip] = Said(revision, time.monotonic(), bool(update.error))

    def write(revision: int) -> float:
        db.execute("UPDATE trips SET status = %s WHERE id = %s", [revision, revision % ROWS])
        return time.monotonic()

    async def is_missed(revision: int, acknowledged: float) -> bool:
        await asyncio.sleep(acknowledged + 2 - time.monotonic())
        last = said[revision % ROWS]
        if last.revision == revision and not last.lapsed:
            waits.append(last.at - acknowledged)
        return last.revision < revision and not last.lapsed

    def strike() -> None:
        if fault:
            box.fault(fault)
        time.sleep(3)

    async with asyncio.TaskGroup() as tasks:
        following = [tasks.create_task(follow(trip)) for trip in range(ROWS)]
        await asyncio.to_thread(eventually, "all are watched", lambda: len(said) == ROWS)
        checks, striking = [], tasks.create_task(asyncio.to_thread(strike))
        while not striking.done():
            acknowledged = await asyncio.to_thread(write, revision := next(revisions))
            checks.append(tasks.create_task(is_missed(revision, acknowledged)))
            await asyncio.sleep(0.002)
        missed = sum(await asyncio.gather(*checks))
        for task in following:
            task.cancel()
    return (
        f"{missed} of {len(checks)} writes missed; p50 {median(waits) * 1000:.0f} ms,"
        f" p99 {quantiles(waits, n=100)[-1] * 1000:.0f};"
        f" {len(lapses)} lapses, of up to {max(lapses, default=0) * 1000:.0f} ms"
    )


def watches(copies: str) -> None:
    """Each fault has new watches, since a watch does not return to a node that it has left."""
    with Sandbox("--shards", "1", "--nodes", "3", "--zones", "3", "--copies", copies) as box:
        box.db().execute(FILL)
        warm(box)
        for name, fault in {**FAULTS, "late": "{do: stream_delay, shards: [0], delay_s: 5, for_s: 5}"}.items():
            with box.connect(zone="z0") as cache:
                print(f"{name}: {asyncio.run(watch_through(fault, box, cache))}")


if __name__ == "__main__":
    if sys.argv[1:] == ["cpu"]:
        cpu()
    elif sys.argv[2:] and sys.argv[1] == "faults" and FAULTS.keys() >= set(sys.argv[3:]):
        faults(*sys.argv[2:])
    elif len(sys.argv) == 3 and sys.argv[1] == "watches":
        watches(sys.argv[2])
    else:
        sys.exit(__doc__)
