"""Reads through redis-py from many threads, kills its only seed, and prints any wrong answer, and any thread that hangs.

    python threads.py shared|own get_many|mget_nonatomic ADDRESS PID ROWS
"""

import faulthandler
import json
import logging
import os
import random
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

from redis.cluster import RedisCluster

clients, command, address, pid, count = sys.argv[1:]
logging.disable()
done = threading.Event()


def connect():
    return RedisCluster.from_url("redis://" + address, socket_timeout=1.5, socket_connect_timeout=0.5, dynamic_startup_nodes=False)


def read_many(cache, keys):
    return cache.mget_nonatomic(keys) if command == "mget_nonatomic" else cache.fcall_ro("get_many", 0, "", *keys)[:-1]


def key_of(row):
    with suppress(Exception):
        return json.loads(row)["status"]


def read(cache, size):
    """Returns how many calls were answered."""
    answered = 0
    while not done.wait(0.001):
        keys = [f"trips:{random.randint(1, int(count))}" for _ in range(size)]
        try:
            rows = read_many(cache, keys) if size > 1 else [cache.get(keys[0])]
        except Exception:
            continue
        answered += 1
        if [key_of(row) for row in rows] != keys:
            print(f"{keys} gave {rows}"[:300])
            done.set()
    return answered


pool = ThreadPoolExecutor(16)
caches = [connect()] * 16 if clients == "shared" else [connect() for _ in range(16)]
readers = [pool.submit(read, cache, size) for cache, size in zip(caches, [1, 8] * 8)]
done.wait(1)
os.kill(int(pid), signal.SIGKILL)
done.wait(6)
done.set()
if hung := wait(readers, timeout=30).not_done:
    print(f"{len(hung)} of the threads hang", flush=True)
    faulthandler.dump_traceback()
    os._exit(0)  # The caller judges what was printed. An ordinary exit would wait for those threads.
if sum(reader.result() for reader in readers[1::2]) == 0:
    sys.exit("no multi-get was answered")
