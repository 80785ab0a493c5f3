# On separate machines, up to the real size

**Problem.** Tramline has 64 shards and needs 20 nodes. One machine can neither carry that load nor show what a
network adds.

## The machines

Virtual machines on AMD EPYC hosts (family 26, model 2), joined by tunnels in user space, with an MTU of 60,000.
The tunnels use the machines' own cores: a node's machine was three to four times as busy as the node's process.
Idle round trips were 0.9 to 3.1 ms, and a path sometimes stalled for up to 0.9 s. Machines of one size differed,
by up to twice the CPU time for the same load.

Each database machine held the primary of one shard and a replica of each of two others (PostgreSQL 18). Each node
had a machine of its own, and etcd shared one with a generator. Clocks were up to 62 ms apart, so they were set from
the first machine before each run. They then drifted by at most 8.2 ms, and the cluster file had `clock_error_ms: 20`.

```sh
freshet sandbox host --cluster cluster.yaml --name HOST --workload FILE --start-at $START --dir DIR --json host.json
freshet bench FILE --cluster cluster.yaml --generator I/N --start-at $START --tick 1ms --json gI.json
freshet bench merge --json result.json */*.json
```

## Tramline's load

One run each. The first and last are `workloads/tramline-faults.yaml`, unchanged. The second is `tramline.yaml` cut to
15 s after its warm-up, to repeat a cold start that had [once stalled](node-cpu.md#a-loop-that-is-swamped).

| | An eighth | Cold start | The real size |
| --- | --- | --- | --- |
| Commit | `8281c3b` | `fed31b5` | `fed31b5` |
| Shards, nodes | 8, 4 | 26, 8 | 64, 20 |
| Database machines × cores | 8 × 8 | 26 × 4 | 64 × 6 |
| Nodes' machines × cores | 4 × 4 | 8 × 4 | 20 × 8 |
| Generators × cores | 2 × 8 | 8 × 8 | 16 × 8 |
| Reads/s, writes/s | 250,831; 5,091 | 812,773; 16,248 | 2,001,096; 40,100 |
| Violations | 0 | 0 | 0 |
| Absorbed | 98.80% | 98.80% | 99.05% |
| Refused | 0.153% | 0.001% | 0.019% |
| p50, p99, ms | 1.9, 6.9 | 2.3, 8.0 | 4.0, 11.2 |
| Ping under load, generator to node: p50, p99, ms | 1.15, 3.2 | 1.41, 250 | 3.26, 8.3 |
| The same, node to database | 1.11, 1.8 | 1.21, 4.0 | 2.11, 5.3 |
| `origin_peak`, `origin_peak_at_most` | 3,925; 4,082 | 3,907; 4,089 | 3,941; 4,065 |
| Nodes' processes, cores | 1.27 | 4.18 | 11.8 |
| k reads/s per node core | 198 | 195 | 169 |
| Client and bench, cores | 2.15 | 9.4 | 17.9 |
| Most connections to a member | 14 | 25 | 42 |
| Verdict | **fails** one p99 | **fails** p50, p99 and multi-get p99 | **fails** four p99 |

The real size met its targets: no violation, over 98% absorbed, and no second counted above 4,000. It **missed** the
file's latencies: p99 was 11.9 ms where 5 are allowed, and 10.9 to 11.2 ms in three windows that allow 10. A ping
took most of that, and the generator's tick adds 0.6 ms to the median. Its other 16 limits were met.

| Fault, at the real size | `lost_s` | Other shards' `lost_s` | Keys refused | Origin reads | At an eighth: `lost_s`, refused |
| --- | --- | --- | --- | --- | --- |
| Primary crash | 0.45 | 0.48 | 0 | −0.08% | 0.10, 0 |
| Streams 5 s late | 3.26 | 0.31 | 46,361 | +5.1% | 2.10, 45,951 |
| Node killed | 0.13 | | 0 | +0.02% | 0.10, 0 |

- **`lost_s` is mostly the network's.** With no fault, 1.0 to 2.0% of reads took over 10 ms, which alone makes 0.1 to
  0.2 in the 10 s after a node's loss. All three figures miss their targets of 0.1, 2.5 and 0.05.
- **Every refusal after warm-up** was on the lagging shard. The bench's delay holds up scouts too, so they could not help.
- **The origin limit.** `origin_peak_at_most` counts 1.04 s, so it passes 4,000 whenever a shard uses its budget.
  With a margin of 10 ms, which is more than the drift that was measured, the peak is at most 3,982. The busiest
  sliding second, in steps of 10 ms, had 3,986.
- **Connections.** A primary mostly had 2, and a replica 36 to 41. The 16 generators may hold 32 of those for fills.
  No member had more than 2 slots, or 88 MB of WAL retained. The largest node took 1,032 MB, with `memory` at 820.
- **Cold starts** under the full load reached 95% absorbed in the 14th second at 26 shards and the 15th at 64. They
  refused reads for 8 and 11 s. Fills began in the first second and were at the limit by the third, so the stall did not come back. In the
  first 5 s a node took 1.9 cores at 26 shards and 3.2 at 64, against 0.5 to 0.6 when warm.

## Throughput at 4, 8 and 20 nodes

`workloads/capacity.yaml` at `fed31b5`, with `--tick 4ms`. Each node came with two shards and two generators, and
every machine had 4 cores. The steps then run from 126,000 to 482,000 reads a second a node. One cluster of 100 machines
ran 20 nodes, then 4 and 8 side by side, in turn, on different machines each time. No run had a violation.

A node left to itself outruns the generators that we could afford, so we also made it smaller, in two ways. The
figures are the last step met, in k reads/s a node, for every run:

| Node | 4 nodes | 8 nodes | 20 nodes | Of linear, by medians: 8, 20 |
| --- | --- | --- | --- | --- |
| As shipped | 482, every step | 482, every step | 454 | unknown; at most 94% |
| `GOMAXPROCS=1` | 429, 321, 482 (every step) | 269, 321, 321 | 189, 179 | 75%, 43% |
| Held to one core by `taskset` | 269, 303 | 226, 201 | under 126 | 75%, under 44% |

The target of 90% is **missed** by nodes of one thread, and **not shown** for nodes as shipped, because 4 and 8 of
those were never saturated. A third run of 20 with `GOMAXPROCS=1` did not start: a clock had drifted by 23 ms.

As shipped, 20 nodes answered 9.1 million reads a second with a p99 of 69 ms. At 9.6 million it was 101 ms, where 100
are allowed, and 0.001% were refused. At equal load a node, in those three runs:

| At 454,000 reads/s a node | 4 nodes | 8 nodes | 20 nodes |
| --- | --- | --- | --- |
| A node's process, cores | 0.72 | 0.70 | 0.83 |
| The same at 303,000 | 0.53 | 0.53 | 0.60 |
| p99, ms | 9.8 | 15.7 | 69 |
| Ping, generator to node: p50, ms | 1.2 | 2.3 | 6.7 |

So reads for each second of a node's CPU time fall to 87 or 88% at 20 nodes, and not at all at 8.

**What saturated.** In the last two rows it was the nodes. The same generators and databases carried 454,000 or more
a node at every size once the nodes had their threads. Database machines were about half busy, and generators' a third
to a half. In the four runs that we looked at, all generators fell behind in the same step.

But a saturated node ran only 0.5 to 0.7 of the time, and for the rest waited for a processor, though its machine was half
idle. We take it that each packet it sends wakes a tunnel thread on its own core. More nodes mean more and smaller
packets, since every generator and keeper talks to every node, so these machines overstate the cost of size. We could
not separate the two. The slowest machine also sets a cluster's limit, and 20 have a slower one than 4.

### Attempts that measured something else

| Set-up | Result |
| --- | --- |
| 4 nodes on machines of one core, 8 shards, `--tick 1ms` | No step met. The node got a quarter of the core; the tunnel and the host took the rest. |
| 8 nodes held to one core, 26 shards, `--tick 1ms` | No step met: the first asks for 206,000 a node. |
| 4 nodes, 13 shards, 12 generators on 4 machines, `--tick 1ms`, steps of 18% | 183,000 a node, as shipped and with `GOMAXPROCS=1`, because one slow machine's generators fell behind. 132,000 when held to one core. |
| The table's 4 nodes, on another cluster | 405,000 with `GOMAXPROCS=1`, and 286,000 held to one core. Each missed one or two earlier steps. |

**Past saturation, answers fall.** Twenty nodes with `GOMAXPROCS=1` answered 5.0 and 4.8 million reads a second at best, and then
4.3 and 4.5 million of 9.6. Held to one core they answered 3.4 million at best, and 2.0 million of 9.6. Most errors were
`no node answered`.
