# A10: phpredis and Keyv show a refusal as an absent row (open), and the middleware broke WebSockets

## Found by
An independent tester (a model).

## How it showed
phpredis's `RedisCluster::get` gave `false` for both. Keyv gave `undefined` for both, and for every row. An upgrade behind the middleware failed.

## Cause
Both clients swallow error replies, from Redis too. The middleware's writer had no `Hijack`.

## Fix
The writer has `Hijack`.

No reply of a node can mend the clients. By its source (5.3.7 and the newest), `RedisCluster` throws only for `CLUSTERDOWN`, a garbled redirection, a timeout or a closed connection. Its connections send nothing
that names it, so every plain client would have to get one of those in place of the documented `TRYAGAIN` and `ERR`. Keyv swallows any failure unless told otherwise.

Four other ways to refuse a `GET` were built into the node's server, and run against the clients:

| The node | phpredis 5.3.7 | Keyv 5.6 | `redis-cli -c` |
| --- | --- | --- | --- |
| Closes the connection | Throws, and recovers | `undefined` | Gets no reason |
| Sends `TRYAGAIN`, and closes | `false`, and the next read throws | `undefined`, for the next read too | As before |
| Sends `CLUSTERDOWN` and the reason | Throws, and recovers | `undefined` | Shows it |
| Sends a garbled `ASK` | Throws, and recovers | `undefined` | Crashes |

So nothing helps Keyv. For phpredis, take two connections that each send `GET trips:1` and nothing else. One is phpredis, which returns `false` for any line that starts with `-TRYAGAIN` or `-ERR`.
The other is a program that follows the manual, which promises it such a line and an open connection, and retries on that first word. The bytes are the same, and no reply suits both.
`CLUSTERDOWN` for connections that have sent no greeting would mend phpredis, at the price of that promise. It was not kept.

The examples show settings with which both tell the difference.

## Cost
None.

## Test
`TestPhpredisTellsARefusalFromAnAbsentRow` is expected to fail. `TestExamplesTellARefusalFromAnAbsentRow` covers the examples, and `TestMiddlewareLetsAWebSocketThrough` the upgrade.
