# Fewer packets in a large cluster

**Problem.** Throughput should grow at 90% of linear from 4 nodes to 20, and [it does not](scale.md#throughput-at-4-8-and-20-nodes).
Every client sends to every node, and every keeper feeds every node, so batches get thinner as the cluster grows. With
writes alone, a node of one thread took 0.32 to 0.38 cores in a cluster of 4, and 0.47 in one of 20.

## Options

All five are in `9b0263b`, chosen by `FRESHET_TRIAL`, `FRESHET_TRIAL_LINGER` and `FRESHET_TRIAL_FEED`.

| Name | Design |
| --- | --- |
| Cover | A read goes to whichever of its two holders already has a batch in this turn. |
| Sides | Nodes form two sides, and each slot has a holder on each. A client's turns alternate, so each reaches half the nodes. |
| Linger | The client gathers reads for longer, in proportion to the number of nodes. |
| Wait | A node gets no new batch until it has answered the last, so batches grow when it falls behind. |
| Feed | Feeds are further apart in a larger cluster, and all shards' leave together. |

### On one machine

The main job's rates on 8,000 active rows a shard, for 6 s, with 20 processors of a shared EPYC. Medians and ranges of three alternating runs.
The load is the same at both sizes, so this shows what thin batches cost, and not what a full node carries.

| Nodes | Design | Nodes, cores | Client and bench, cores | p50, ms |
| --- | --- | --- | --- | --- |
| 4 | None | 1.66 (1.50 to 1.90) | 1.87 (1.76 to 1.99) | 0.76 (0.69 to 0.80) |
| 4 | Cover | 1.46 (1.42 to 1.50) | 1.75 (1.71 to 1.81) | 0.73 (0.68 to 0.76) |
| 4 | Sides | 1.36 (1.36 to 1.67) | 1.74 (1.71 to 1.88) | 0.76 (0.73 to 0.86) |
| 20 | None | 3.29 (3.22 to 3.34) | 2.61 (2.55 to 2.67) | 1.88 (1.72 to 2.10) |
| 20 | Cover | 3.21 (3.01 to 3.28) | 2.61 (2.53 to 2.62) | 1.59 (1.45 to 1.72) |
| 20 | Sides | 3.13 (3.08 to 3.35) | 2.53 (2.53 to 2.54) | 1.22 (1.21 to 1.57) |
| 20, a second series | None | 3.37 (3.20 to 3.39) | 2.59 (2.58 to 2.60) | 2.11 (1.81 to 2.16) |
| 20 | Linger, 1.5 ms | 3.31 (3.17 to 3.35) | 2.33 (2.17 to 2.36) | 2.45 (2.40 to 2.50) |
| 20 | Linger, 1 ms, and Sides | 3.13 (3.03 to 3.24) | 2.11 (2.03 to 2.15) | 1.69 (1.62 to 1.94) |
| 20, one run each | None; Wait; Feed, 15 ms | 3.42; 3.49; 3.31 | 2.58; 2.57; 2.62 | 2.25; 2.38; 2.04 |

None saves 20 nodes more than 7%. A node that kept no shard took 15% of a core for 6,000 reads a second, and slept 1,700 times a second:
at this load it pays for waking, whoever wakes it.

### Cover, when memory is short

Cover needs no new placement, so it ran again on `tramline.yaml`'s full rows, for 10 s after a warm-up of 20 s, on an idle machine.

| `cache_mb` | Design | Absorbed, % | Nodes, cores | Client and bench, cores |
| --- | --- | --- | --- | --- |
| 256 | None | 98.2 | 1.55 (1.50 to 1.66) | 1.91 (1.89 to 2.04) |
| 256 | Cover | 98.2 | 1.38 (1.36 to 1.44) | 1.83 (1.82 to 1.87) |
| 64 | None | 97.9 (97.9 to 98.0) | 1.61 (1.52 to 1.69) | 2.03 (1.94 to 2.04) |
| 64 | Cover | **95.9** | 2.12 (1.85 to 2.18) | 2.16 (2.13 to 2.21) |

Today a second copy is seldom read, so it is evicted first, and a full cache holds more distinct rows. Reading both copies
doubled the origin's reads.

### On separate machines

Each node had a machine of three cores, with two shards and two generators, as in [the earlier runs](scale.md#throughput-at-4-8-and-20-nodes), but with no limit on its
threads. The steps were 12.5% apart. Every run is shown, and none had a violation.

| Nodes | Design | Last step met, k reads/s a node |
| --- | --- | --- |
| 4 | None | 274, 192 |
| 8 | None | 135, 153 |
| 8 | Feed, 6 ms, with the generators' tick doubled in place of Linger | 135 |
| 8 | Wait | 171 |
| 8 | Sides | 135 |

So 8 nodes reach 62% of linear, by the means. No design stands out from the
difference between two runs of one build. A node's process got 0.6 to 0.8 cores, while its threads queued for a processor on a machine that
was a third idle. We did not find out why. The earlier machines of four cores did that only at 20 nodes.

We also ran these three designs on 20 nodes, and lost the generators' records before reading them. The hosts' records cannot stand in:
origin reads keep rising after a node is saturated.

## Choice

None. Cover and Sides save a tenth or more on four nodes, but both read the second copy, and protecting the origin matters more than that. Sides
would also change the placement, which clients and nodes must agree on. Linger and Feed trade latency for little, and `Linger` is already an option.
Wait's one run is not evidence enough for a rule that holds reads back.

## Wrong guesses

- That fewer writes in a turn would save the client time. At 20 nodes its loop never rests, so it made more turns, and only latency fell.
- That the clients' packets were most of a node's cost in a large cluster. Halving them changed it by 5%.
