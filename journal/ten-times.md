# Ten times Tramline, on paper

**The question.** What would 20 million reads and 400,000 writes a second need, on 30 million active rows, and what gives way first? Nothing here was run.
It multiplies the costs of [run H over sockets](real-size.md#every-run). Larger batches would make some smaller, and contention others larger.

## What a node costs today

Shares of four nodes' profiles, once warm, applied to the mean of 1.5 cores. They overlap a little.

| Work | Share, % | Cores | Grows with |
| --- | --- | --- | --- |
| Clients' reads | 23 | 0.35 | The node's own reads |
| Receiving and storing changes and fills | 26 | 0.39 | All writes and misses, with full copies |
| Sending to other nodes | 12 | 0.18 | The same |
| Keeping shards: probes, streams, fills and their rules | 23 | 0.35 | The shards that it keeps, and their load |
| The rest: sleeping, scheduling, garbage | 16 | 0.23 | Taken to go with its reads |

A warm node takes in 60 MB/s and sends 130. In the cold start it takes 4.4 cores and sends 260 MB/s, at 200,000 fills a second. An entry takes about 730 bytes.

## 640 shards

A shard then needs what it needs today: 0.09 cores for probes, 0.12 for decoding and 0.10 for fills, beside 0.61 for its writers.

| With full copies | Today | 20 nodes | 200 nodes |
| --- | --- | --- | --- |
| Reads a second, and shards kept, for a node | 100,000; 6.4 | 1 million; 64 | 100,000; 6.4 |
| Its cores, warm | 1.5 | 15 | 0.93 + 10 × 0.57 = 6.6 |
| All nodes' cores | 30 | 300 | 1,300 |
| Its active rows; with today's slack, GB | 2.2; 4 | 22; 40 | 22; 40 |
| Gbit/s in; out, warm | 0.5; 1.0 | 5; 10 | 4; 5 |
| Cores; Gbit/s out, for a cold start of 19 s | 4.4; 2.1 | 44; 21 | About 25; 16 |

So a few large nodes are far cheaper than many small ones. Fewer copies save memory, but [clients' packets then cost more](copies.md#ten-times-tramline).
The client library would take 230 cores of the applications' machines, or 180 with local reads. Those need a node on each machine, so they suit only a few large machines.

**The first wall is a node's first loop.** Clients spread over loops, but peers, probes, streams and fills share one thread. That work is 0.9 cores today, and would be 9.
A swamped loop lets its tasks go to goroutines, which is how a cold node uses 4.4 cores now. But that [costs about twice the CPU time](node-cpu.md#a-loop-that-is-swamped), and would be the steady state
from little above today's size. So 15 cores could be 24, until shards and peers are dealt to several loops.

The second wall is the cold start's network. On 10 Gbit/s, clients' replies alone take over half, and [a full network repeats fills](real-size.md#6-fills-that-were-made-twice).

## 64 shards, each with ten times the load

Nodes cost about the same as above, less some probes.

| For a shard | Today | Ten times |
| --- | --- | --- |
| Reads; writes a second | 31,250; 625 | 312,500; 6,250 |
| Misses a second once warm, at 1.1% | 340 | 3,400 |
| Absorption that the limit of 4,000 needs | 87% | 98.7% |
| Least time to fill its active rows, s | 12 | 117 |
| Cores: writers; fills; each of two WAL senders | 0.61; 0.10; 0.06 | 6.1; 1.0; 0.6 |

**Here the first wall is the origin limit.** Warm misses take 86% of it, so any fault refuses reads, and a cold start refuses them for minutes. The limit would have to grow with the load.
The next is a WAL sender, which is one process, and full at about 17 times today's writes.
