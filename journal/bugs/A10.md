# A10: phpredis and Keyv show a refusal as an absent row (no node can fix it), and the middleware broke WebSockets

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

### phpredis

A recording server got these bytes, and no others, on the connection that carried the read. They were the same from phpredis 5.3.7 and from `valkey-cli -c`:

```
*2\r\n$3\r\nGET\r\n$7\r\ntrips:1\r\n
```

1. phpredis sent them. It goes by an error's first word, and returns `false` for `TRYAGAIN`. So the reply must not start with `-TRYAGAIN`.
2. A program that follows the manual sent them, and retries on that first word. So the reply must start with `-TRYAGAIN`.

phpredis asks for `CLUSTER SLOTS` on another connection, perhaps of another node, and so may the second program. No rule suits both. Each way out takes something from clients that are right today:

| Option | Why not |
| --- | --- |
| `CLUSTERDOWN` on connections that sent no greeting | It mends phpredis, and ends the promise of `TRYAGAIN` for `redis-cli` and every plain connection. |
| The same, only for hosts that lately sent a bare `CLUSTER SLOTS` | The other nodes never saw that, and PHP processes share a cached map. It would pass a test with one node, and mislead in a real cluster. |
| Answer a bare `CLUSTER SLOTS` with a second port, which says `CLUSTERDOWN` | Other clients ask the same way. Each node needs one more port, through every firewall. |
| Send `ASK` to the same node first, or wait until the client times out | A plain connection would get no `TRYAGAIN`, and `valkey-cli -c` follows `ASK` as phpredis does. |
| Refuse a bare `CLUSTER SLOTS` | phpredis and those clients could not connect at all. |

A second reader (a model) checked both proofs, and looked for one reply that suits both programs. From a mock server, phpredis 5.3.7 returned `false` for each of these:

- `TRYAGAIN` with `CLUSTERDOWN` as its second word or on a second line, with a NUL, or longer than its 4 kB buffer.
- `TRYAGAIN` in an array, as a RESP3 blob error, or behind a RESP3 attribute.

Five of the seven also spoiled the next read. A handshake cannot help, since the second program may send phpredis's own bytes on every connection, and so is given the same addresses.
So this proof rests on the promise of `TRYAGAIN` to every client. Without it, `CLUSTERDOWN` would mend phpredis.

### Keyv

By the source of Keyv 5.6 and its Redis store 5.1, `get` catches every failure of the read, twice, and returns `undefined`. Only decoding is outside that, so it can throw only for a *value* that is not JSON.
The store reads through node-redis:

1. Keyv, with its prefix turned off so that it can name a row, sends `GET trips:1`. A refusal must come as a value.
2. node-redis itself sends the same. It would hand that value to its caller as the row.

The examples show settings with which both tell the difference.

## Cost
None.

## Test
`TestPhpredisTellsARefusalFromAnAbsentRow` is expected to fail. `TestExamplesTellARefusalFromAnAbsentRow` covers the examples, and `TestMiddlewareLetsAWebSocketThrough` the upgrade.
