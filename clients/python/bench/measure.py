"""Measures what a read costs this process, beside redis-py from Valkey, and what a lost node costs.

PYTHONPATH=src:tests python bench/measure.py cpu VALKEY_SERVER
PYTHONPATH=src:tests python bench/measure.py faults COPIES
"""

import asyncio
import json
import os
import random
import signal
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from statistics import median
from typing import Any

import freshet
from sandbox import Sandbox, eventually, retried

ROWS = 2000
ROUNDS = 5
SECONDS = 0.6
Read = Callable[[str], Any]


def random_id() -> int:
    """A few keys are far busier than the rest."""
    return int(ROWS ** random.random()) - 1


def fill(box: Sandbox, cache: freshet.Cache) -> dict[str, str]:
    box.db().execute("INSERT INTO trips SELECT id, repeat(md5(id::text), 12) FROM generate_series(0, %s) id", [ROWS])
    keys = [f"trips:{trip}" for trip in range(ROWS)]
    return dict(zip(keys, map(json.dumps, retried(cache.get_many, keys, strict=True)), strict=True))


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


def cpu(valkey_server: str) -> None:
    import redis.asyncio

    with Sandbox("--shards", "1", "--nodes", "3") as box, asyncio.Runner() as runner:
        cache = box.connect()
        port = os.environ.get("VALKEY_PORT", "6390")
        box.spawn(valkey_server, "--port", port, "--bind", "127.0.0.1", "--save", "", "--dir", box.dir)
        eventually("Valkey listens", lambda: "Ready to accept" in box.log)
        url = f"redis://127.0.0.1:{port}"
        valkey: Any = redis.Redis.from_url(url)
        avalkey: Any = redis.asyncio.Redis.from_url(url, max_connections=1000)
        valkey.mset(fill(box, cache))

        async def aread(key: str) -> Any:
            return json.loads(await avalkey.get(key))

        def run_async(*args: Any) -> float:
            return runner.run(async_cost(*args))

        kinds: list[tuple[str, Callable[..., float], Read, Read, int]] = [
            ("threads", blocking_cost, cache.get, lambda key: json.loads(valkey.get(key)), 16),
            ("tasks", run_async, cache.aget, aread, 64),
        ]
        for name, cost, ours, theirs, many in kinds:
            for callers, pause in [(1, 0.005), (1, 0), (many, 0)]:
                readers = [(ours, nullcontext), (ours, cache.session), (theirs, nullcontext)]
                rounds = [[cost(read, callers, pause, scope) for read, scope in readers] for _ in range(ROUNDS)]
                plain, session, rival = (median(column) for column in zip(*rounds, strict=True))
                worst = max(max(each[:2]) / each[2] for each in rounds)
                print(
                    f"{callers:2} {name}, pause {pause}: {plain:.0f} µs, in a session {session:.0f}, redis-py"
                    f" {rival:.0f}; ratios {plain / rival:.2f} and {session / rival:.2f}, at worst {worst:.2f}"
                )


async def lost_seconds(read: Read, fault: Callable[[], object]) -> tuple[float, float]:
    """Offers reads at a steady rate around a fault. Those with no answer within 10 ms are lost.

    It also returns how much of that was late before it was sent, as when a busy machine stalls this process.
    """
    rate, seconds, began = 1000, 5, time.monotonic()

    async def is_late(due: float) -> bool:
        trip = random_id()
        with suppress(freshet.FreshetError):
            assert (await read(f"trips:{trip}"))["id"] == trip
            return time.monotonic() - due > 0.01
        return True

    reads, stalled = [], 0
    for number in range(rate * seconds):
        due = began + number / rate
        await asyncio.sleep(due - time.monotonic())
        stalled += time.monotonic() - due > 0.01
        if number == rate // 2:
            fault()
        reads.append(asyncio.create_task(is_late(due)))
    return sum(await asyncio.gather(*reads)) / rate, stalled / rate


def faults(copies: str) -> None:
    with Sandbox("--shards", "1", "--nodes", "3", "--zones", "3", "--copies", copies) as box:
        caches = [box.connect(zone=f"z{zone}", timeout=1) for zone in range(3)]
        keys = list(fill(box, box.connect()))
        threads = box.enter_context(ThreadPoolExecutor(16))
        readers: dict[str, Read] = {
            "tasks": caches[0].aget,
            "threads": lambda key: asyncio.wrap_future(threads.submit(caches[0].get, key)),
        }
        for name, read in readers.items():
            for fault in [signal.SIGCONT, signal.SIGSTOP, signal.SIGKILL]:
                for cache in caches:
                    retried(cache.get_many, keys)
                pid = box.info["nodes"][0]["pid"]
                lost, stalled = asyncio.run(lost_seconds(read, lambda: os.kill(pid, fault)))  # noqa: B023
                what = "no fault" if fault == signal.SIGCONT else fault.name
                print(f"{name}, {what}: lost_s {lost:.3f}, of which {stalled:.3f} before sending")
                if fault == signal.SIGSTOP:
                    os.kill(pid, signal.SIGCONT)
                elif fault == signal.SIGKILL:
                    box.fault("{do: node_restart, node: 0}")
                time.sleep(4)


if __name__ == "__main__":
    {"cpu": cpu, "faults": faults}[sys.argv[1]](sys.argv[2])
