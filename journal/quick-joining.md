# Nodes that start together

## The problem
After all nodes were killed and started at once, every read failed for about 5 s, which cost more than the empty cache did.
A starting node greets each node whose liveness key lasts, and joins only once one accepts it, or the keys lapse. That keeps a node with the wrong secret out of a running cluster.
But a starting node had its peer port open and did not answer, so each round of greetings ran into the handshake's limit of 1.5 s.

## Options
| Option | Verdict |
| --- | --- |
| Open the peer port only after joining | Greetings fail at once, but the nodes still wait up to 2.5 s for the keys to lapse. |
| Take a refused or reset connection for a dead node | A firewall gives the same sign, and a node with the wrong secret would then count itself alone. |
| **Answer "starting", with a proof of the peer secret and the node's name** | Chosen. It is positive evidence that the key is a dead process's. |

Only a dialer that says `greeting` gets that answer, since release 0.5 would take it for a wrong secret. Other connections are held until the node has joined, as the kernel's backlog used to hold them.

Six nodes and three shards of three members, 6,000 reads a second under an origin limit of 256, with all nodes ended and started at once.
The two builds ran in turn, three times each, on 32 idle cores. No answer was wrong. An ideal cold start refuses 0.75 s of traffic.

| | Before (363fb88c) | After (db5eb5e5) |
| --- | --- | --- |
| `SIGKILL`: seconds of traffic refused | 5.76, 5.84, 5.86 | 1.87, 1.71, 1.65 |
| Seconds until all were ready | 5.3, 5.2, 5.2 | 1.4, 1.0, 1.1 |
| `SIGTERM`: seconds of traffic refused | 2.00, 1.45, 1.45 | 1.87, 1.51, 1.46 |

Nodes that stop cleanly remove their keys, so they gain nothing.

A node that does not come back still costs the others its key's remaining time, since silence proves nothing.
A node whose file names another store [waits for the keys too](bugs/hasty-store.md).

## Hearing many shards
`findBreaches` runs for each shard that a node first hears. For every shard it made the catalog's digest again, and searched all shards and all buckets.
It now keeps each catalog's digest, and makes each search once. `BenchmarkHearingEveryShard`, with ten tables, in seconds of CPU for one run on a busy machine:

| Shards | Before | After |
| --- | --- | --- |
| 64 | 0.21 | 0.03 |
| 128 | 0.91 | 0.12 |
| 640 | 25.05 | 2.01 |

What is left is quadratic, since each change makes a new layout of all shards.

## Readiness
`/readyz` passed after 5 s even if no shard had ever been fresh, so an orchestrator sent traffic to a fleet that could answer nothing.

The first try demanded a fresh shard of every node. Three tests showed why that is wrong. If the nodes' file names a database that is gone, the cure is a roll with a new file,
and the cluster takes that file only once every node has it. The first new node would never be ready, and the roll would stop there.
So the demand holds only for a node that finds no other in service. A later one is no worse than those that it joins.

To demand a *fresh* shard was [too much even then](bugs/unready-fleet.md). A shard whose reads the origin can answer is enough.
