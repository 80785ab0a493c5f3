"""Reads through one redis-py client from many threads, kills its only seed, and prints a wrong answer if there is one.

    python threads.py get_many|mget_nonatomic ADDRESS PID ROWS
"""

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

command, address, pid, count = sys.argv[1:]
logging.disable()
cache = RedisCluster.from_url("redis://" + address, socket_timeout=1.5, socket_connect_timeout=0.5, dynamic_startup_nodes=False)
read_many = cache.mget_nonatomic if command == "mget_nonatomic" else lambda keys: cache.fcall_ro("get_many", 0, "", *keys)[:-1]
done = threading.Event()


def key_of(row):
    with suppress(Exception):
        return json.loads(row)["status"]


def read(size):
    """Returns how many calls were answered."""
    answered = 0
    while not done.wait(0.001):
        keys = [f"trips:{random.randint(1, int(count))}" for _ in range(size)]
        try:
            rows = read_many(keys) if size > 1 else [cache.get(keys[0])]
        except Exception:
            continue
        answered += 1
        if [key_of(row) for row in rows] != keys:
            print(f"{keys} gave {rows}"[:300])
            done.set()
    return answered


pool = ThreadPoolExecutor(16)
readers = [pool.submit(read, size) for size in [1, 8] * 8]
done.wait(1)
os.kill(int(pid), signal.SIGKILL)
done.wait(6)
done.set()
if wait(readers, timeout=30).not_done:
    # A pipeline's defect can leave a thread spinning inside redis-py, and an ordinary exit would wait for it.
    sys.stdout.flush()
    os._exit(0 if command == "mget_nonatomic" else 1)
if sum(reader.result() for reader in readers[1::2]) == 0:
    sys.exit("no multi-get was answered")
