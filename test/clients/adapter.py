"""Drives redis-py for the tests: python adapter.py SETTINGS ADDRESS...

Each line of input is a request, and gets one line of output. See client in clients_test.go.
"""

import json
import os
import sys

from redis.cluster import ClusterNode, LoadBalancingStrategy, RedisCluster

settings, *addresses = sys.argv[1:]
options = {
    "defaults": {},
    "tuned": {"socket_timeout": 1.5, "socket_connect_timeout": 0.5, "dynamic_startup_nodes": False},
    "replicas": {"load_balancing_strategy": LoadBalancingStrategy.ROUND_ROBIN, "protocol": 3},
    "secured": {"password": os.getenv("PASSWORD"), "ssl": True, "ssl_ca_certs": os.getenv("CERTIFICATE")},
}[settings]
nodes = [ClusterNode(host, int(port)) for host, port in (address.split(":") for address in addresses)]
cache = RedisCluster(startup_nodes=nodes, **options)


def as_list(reply):
    return reply if isinstance(reply, list) else [reply]


verbs = {
    "get": lambda key: [cache.get(key)],
    "mget": lambda *keys: cache.mget_nonatomic(keys),
    "fcall": lambda function, key, token: cache.fcall_ro(function, 1, key, token),
    "keyless": lambda function, *args: as_list(cache.fcall_ro(function, 0, *args)),
    "set": lambda key, value: [cache.set(key, value)],
}

for line in sys.stdin:
    verb, *args = json.loads(line)
    try:
        result = {"values": verbs[verb](*args)}
    except Exception as error:
        result = {"error": f"{type(error).__name__}: {error}"}
    print(json.dumps(result, default=bytes.decode), flush=True)
