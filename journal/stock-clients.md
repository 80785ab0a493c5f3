# How long stock clients take to leave a lost node

**Question.** A stock Redis Cluster client does not hedge, so it waits out a node's loss. Which of its
settings shorten that?

**Measured** with `make test-clients`: the time from the loss of one of four nodes until the client has read
200 keys in turn, retrying on errors. Each is the worse of two runs, on loopback on a busy 32-core Xeon.
The settings are those of [redis-clients.md](../docs/redis-clients.md#clients).

| Client | Killed, defaults | Killed, tuned | Frozen, tuned |
| --- | --- | --- | --- |
| go-redis | 1.5 s | 0.9 s | 4.6 s |
| rueidis | 2.5 s | 1.7 s | 1.5 s |
| ioredis | 1.1 s | 1.0 s | 1.6 s |
| node-redis | 5.9 s | 1.1 s | 3.5 s |
| redis-py | 1.1 s | 1.1 s | 1.6 s |

About a second of each is the nodes' own: that long passes before they stop naming a silent node as a master.

valkey-glide 2.6 left a killed node in 2.6 s, in one run. It still had a frozen one after 60 s, even with periodic checks each second. A new client after each timeout took 2.4 s.

## One map for clients that disagree on what a shard is

Every node is master of some ranges and replica of others. valkey-glide puts each node in one shard, so its reads took 15% more requests on 5 nodes, and 30% on 16.
go-redis reads `CLUSTER SHARDS`, which listed no replicas.

| Option | Why not, or why |
| --- | --- |
| Fixed masters and replicas, as in Redis | Clients with default settings would use only a half or a third of the nodes. Not built. |
| No replicas | No client could stay in its zone. Not built. |
| A map for each library, by `CLIENT SETINFO` | It depends on names, and on every connection sending one. Not built. |
| **A master's first slot names only replicas that hold all of its slots** | That is the only range whose replicas valkey-glide and rueidis heed. The others see a holder in each zone. |

With two copies on 5 nodes, 2,000 reads now take 2,025 to 2,040 requests in all six clients, the test's own included. Reading from replicas adds none; node-redis still cannot.

## Details for users

These add to [the manual](../docs/redis-clients.md#clients).

- While every node holds every key, rueidis stays in its zone with `SendToReplicas`, `EnableReplicaAZInfo` and `ReadNodeSelector: AZAffinityReplicasAndPrimaryNodeSelector(zone)`.
- valkey-glide does so with `readFrom: "AZAffinityReplicasAndPrimary"` and `clientAz`. Without `readFrom`, it uses only one node in two or three.
- Jedis and Lettuce are not in the tests. Neither retries `TRYAGAIN`, and Lettuce 6 needs its periodic topology refresh turned on.
- valkey-benchmark follows no `MOVED` and pads numbers with zeros, so give it `-r 100000 MGET trips:1 trips:1__rand_int__`.
- A node that stops in order redirects clients for 8 s. A client that is idle meanwhile, and does not refresh its map, can fail one read.
- After a read has waited and got `TRYAGAIN`, its repeats on that connection wait at most 50 ms for the next 2.5 s.
- rueidis retries until its context ends. valkey-glide can keep a frozen node for over a minute. By default redis-py forgets the address that you gave it.
