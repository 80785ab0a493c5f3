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
The examples show settings with which both tell the difference.

## Cost
None.

## Test
`TestPhpredisTellsARefusalFromAnAbsentRow` is expected to fail. `TestExamplesTellARefusalFromAnAbsentRow` covers the examples, and `TestMiddlewareLetsAWebSocketThrough` the upgrade.
