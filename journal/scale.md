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

## 200 applications that all read every row

The runs further down had 16 generators. Tramline has 200 applications, and at c2c423e they [filled the network](roofline.md). These runs use
`workloads/tramline-real.yaml` with `--apps 10 --tick 1ms` on 20 machines of 8 cores, and 20 nodes with `memory` at 4,000 MB on machines of 6. Each database machine had 8 cores and six members.
The hosts were crowded: single machines lost up to 43% of their time to others, and the tunnels took 1.3 of a busy node's 6 cores. Every row is one run. None had a violation, or a second above the origin limit.

### A quarter of the shards

16 shards, 60 applications, 500,000 reads and 10,000 writes a second, from cold and through the four faults.

| | Absorbed; refused, % | p50; p99, ms | A bare round trip, ms | Nodes; generators; probes; decoding, cores | `lost_s`: crash; lag; column; kill | Late with no fault | 95% absorbed after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c2c423e, two copies | 98.52; 0.16 | 6.6; 62 | 3.9; 11.3 | 14.5; 28.7; 2.9; 1.9 | 2.0; 7.2; 3.9; 3.0 | 23% | 17 s |
| 5d55a59, full copies | 98.87; 0 | 2.9; 35 | 2.2; 6.7 | 16.0; 21.8; 4.3; 1.9 | 0.62; 1.26; 0.79; 0.76 | 6% | 19 s |
| The same, with local reads (92% of all) | 98.98; 0 | 0.75; 29 | 1.8; 7.3 | 14.9; 15.8; 4.1; not noted | 0.41; 0.69; 0.36; 0.30 | | 18 s |
| 9dcbda1, full copies | 98.51; 0.03 | 4.0; 31 | 14.7; 45 | 17.4; 21.6; 3.0; 1.8 | 1.04; 2.08; 1.39; 1.39 | 13% | 27 s |

No fault of the new code refused a read, and `lost_s` is about what the same time loses with no fault. The last run's refusals were the end of its cold start. The goal was half of c2c423e's cores, or a third with
local reads. Generators included, the runs took 0.9 and about 0.75: the client got cheaper, and every node now applies every commit.

The first run of full copies, at bdb99d5, collapsed. A node that was behind asked for its feed again before the last piece had arrived, so keepers sent each commit 9 to 22 times. [5d55a59](feed.md) ended that.

### The real size, before nodes had a brake

From cold under the full load, full copies refused most reads and did not recover within the run.

| Commit | Change | Refused | What the nodes were doing |
| --- | --- | --- | --- |
| 5f0f3b4 | | 85% | 45% of their time was the collector's: the heap's limit lay just above what was live. |
| 9405308 | The limit follows the live heap | 75% | Clients had closed their windows, and hedged to every node. |
| 0dea161 | Slow replies do not close a window | 80%, and 37% after 89 s | The clients' loops used 0.4 of a core, yet a `PING` took 400 to 1,000 ms. |

To see a warm tier at all, we then held reads at a tenth for 15 s and raised them to the full rate over 35 s. Faults came at 75, 90, 115 and 130 s.

| | Commit | Refused: 55 to 75 s; to 115 s; to 145 s | p50, ms | A bare round trip: p50; p99, ms | Nodes; generators, cores |
| --- | --- | --- | --- | --- | --- |
| Full copies | a45b8ce | 10%; 5%; 29% | 287 | 13; 33 | 51; 51 |
| The same, and a miss never waits for its shard's lock | af4f223 | 99.8%; 99.6%; 98.7% | None | 32; 128 | 58; 49 |
| Two copies | 08475b0 | 20%; 19%; 19% | 475 | 495; 2,114 | 34; 60 |
| Local reads, on the applications' machines | 08475b0 | 50%; 50%; 39% | 995 | 13; 28 | 43; 32 |

- **Two copies fill the network,** as they did before, since each application must talk to every node.
- **Full copies do not, but the nodes' machines were 85% busy,** and their threads waited for a processor 47% of the time. From 68 to 108 s under 2% of reads were refused, but nearly all were late.
  A trace of 2 s showed the clients' loops blocked for 3.6 s on shards' locks, whose holders had been put off their processors. So hits waited behind misses.
- **Removing that wait made it far worse,** which was our wrong guess. af4f223 let a loop leave its miss with the lock's holder. The loops then read all that clients sent, and 40% of a node's time went to collecting
  what refusals allocate. Probes timed out, nodes lost their connections to each other, and from 40 s on nothing was filled or proved. The wait for the lock is in effect the only brake that gives proofs
  their share of the processors, so 08475b0 put it back.
- **The local run says little about nodes.** One generator process stood for ten applications, shared 8 cores with a node and the tunnels, and sent 77% of its calls over 100 ms late.

What is missing is a deliberate brake. A node whose proofs are late should stop reading its clients' sockets, and should refuse a miss before it allocates for it. With that in place af4f223 is worth trying again.
[A cold start on too few cores](overload.md) shows the same fault on one machine.

### With the brake

These runs start cold under the full load, with nodes on machines of 8 cores and applications on 7.

| Commit | Absorbed; refused, % | p50, ms | Nodes; generators, cores | What held it back |
| --- | --- | --- | --- | --- |
| 35a0d32, with [gates](overload.md) | 88.1; 8.5 | 214 | 55; 54 | Applications spread over all nodes, and filled the network |
| 930119c: reads stay at home, and waiting reads have deadlines instead of being rescanned | 96.9; 0.79 | 35 | 54; 47 | Copying between nodes |
| 8bdabbb: hops wait and copy by the round trip. One node was not ready, so 19 ran. | 98.5; 0.20 | 16 | 45; 42 | The network: a bare round trip's p50 was 12 ms |
| The same with local reads, on the nodes' machines | 94.5; 3.9 | 6.6 | 42; 37 | The machines: generators sent 18% of calls late. Simulator seeds ran on 19 other machines meanwhile. |

The gates ended the collapse, but the tier never got warm: it filled 70,000 keys a second of the 256,000 that were allowed. The nodes' machines were 43% idle, and by a node's own clock a hit took 0.24 ms.
Our first reading of the profile, that one loop was saturated by peers, was wrong: those had already left it. The delay was the network's, and the client caused it. It passed reads on to another node once
128 were in flight, which at 10,000 a second is a round trip of only 13 ms. Reads that are spread over many nodes share no packets, so the network slowed down further. The state was stable:
214 ms of reads are 2,140, or 128 on each of 17 nodes. Hedges and second opinions made 1.65 requests of each read.

The second run reached 95% absorbed after 45 s. From 88 s on it refused under 0.02% and absorbed 99.1%. While it warmed, each node's machine moved 2 Gbit/s through its tunnel, which took 2.5 cores, and
half of the misses waited over 170 ms. Two constants did not suit such a network. A hop gave way to the origin after 250 ms, and we put about 2 of the first 7 million origin reads down to that. And catching up
on an owner's fills moved 32 KB for each round trip, so a node had 1.8 of the 3 million rows after 44 s. Both now grow with the round trip.

That took the origin reads of the first 88 s from 7.7 million to 4.3, and the time until refusals ended from 88 s to 65. The time to 95% absorbed fell only from 45 s to 40, because the gates let through
90,000 fills a second at best. Other changes came in between, and each run had other machines, so this is not the gain of one change alone.

**Where the rest goes.** Once warm, a node's process took 1.5 cores, and its machine 4.0: the tunnel costs more than we do. Of the process, 41% was messages between nodes, 23% clients, and 11% the hits themselves.
System calls were 34% of it all. Bare datagrams under the same load took 18 ms at the median in the cold start, and 11 ms once warm. Freshet's median read took 3 ms longer than they did over the measured time, of which
the generator's tick is 0.8. Its p99 is twice theirs, since one read in a hundred is a miss, which takes two round trips or more.

**Saturated nodes.** With `capacity.yaml` and `GOMAXPROCS=1`, 4 and 20 nodes ran side by side, with two shards and ten applications for each. A node answered at most 102,000 and 63,000 reads a second, so neither met
the first step. That is far below the [first design's](#throughput-at-4-8-and-20-nodes) 180,000 to 430,000, though on other machines. The profiled node ran only half of the time, so CPU time was not the limit.
We suspect that tasks which have left a swamped loop block in `ppoll` while they hold the only processor. We have not tested that.

**A wasted run.** We tried to repeat the quarter size, old and new in turn, from one script with fixed start times. The first run's nodes missed their start by a second, their machines went on to the next run, and all three were spoiled.

## Tramline's load from 16 generators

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
ran 20 nodes, then 4 and 8 side by side, in turn, with the small sizes on varying machines. No run had a violation.

A node left to itself outruns these generators, so we also made it smaller, in two ways. The
figures are the last step met, in k reads/s a node, for every run:

| Node | 4 nodes | 8 nodes | 20 nodes | Of linear, by medians: 8, 20 |
| --- | --- | --- | --- | --- |
| As shipped | 482, every step | 482, every step | 454 | unknown; at most 94% |
| `GOMAXPROCS=1` | 429, 321, 482 (every step) | 269, 321, 321 | 189, 179 | 75%, 43% |
| Held to one core by `taskset` | 269, 303 | 226, 201 | under 126 | 75%, under 44% |

The target of 90% is **missed** by nodes of one thread, and **not shown** for nodes as shipped, because 4 and 8 of
those were never saturated. [Five designs](fan-out.md) did not mend that. A third run of 20 with `GOMAXPROCS=1` did not start: a clock had drifted by 23 ms.

As shipped, 20 nodes answered 9.1 million reads a second with a p99 of 69 ms. At 9.6 million it was 101 ms, where 100
are allowed, and 0.001% were refused. The same three runs, at equal load:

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

## The audit

[soak-and-audit.md](soak-and-audit.md#the-audit-under-patroni-on-eight-machines) has the results of the latest runs. None has had a wrong answer. One lost every node to a restore of etcd, one failed `retained-wal`, and the last lost a shard for 13 s, to a bug that is now fixed. The
recorder's machine had 4 cores, and the others 2. Each database machine held a member of each shard and one of etcd 3.7.4, which
was built from its Go module. A failover detached both replicas and promoted the one with more log. The old primary came
back as a fresh copy.

### At b0d69d1

This repeated the run at fb2bf58, with its seed and scripts. The list of faults had again not been kept, so we rebuilt it from that run's logs. The sides of
one-way partitions, and the target and length of the delay (all nodes, 16 s), are guesses. One slow step put the first restore and all later faults about 8 s late.

| Seed | Length | Failovers | Reads answered | Sent to another node | Otherwise refused | Stalest answer | Most origin reads in a second | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36187 | 319 s | 5 | 736,520 | 84,759 | 16,533 | 1.82 s | 199 | 0 |

- **No node exited.** One had restarted between the snapshot and the first restore, and all four before the second. After each, all four showed a new mark within a second.
- **All five elections promoted a replica,** at 15, 83, 168, 211 and 231 s. All 20 marks were taken. Scouts ran on both shards in both spells.
- Two replicas replayed their log again after the power loss of all members. No slot held more than 22 s of WAL.
- The runs with a flood and with large rows were not repeated.

#### A switch of WAL segment costs a healthy replica

In seconds 231 to 241, with one replica frozen, shard 1 answered 6 reads and refused 1,314. Its primary and its other replica answered every sample and were in step.
[The guarantees](../docs/guarantees.md#what-failures-cost) say that keepers move after 2 s.

| Second of the record | Shard 1 |
| --- | --- |
| 215 | `s1m0` is promoted. Both keepers soon stream from `s1m2`. |
| 220.59 | The primary is at 0/A05FAD8. The `pg_basebackup` that rebuilds `s1m1` ends, which switches the segment. |
| 220.75 | `s1m2` has replayed exactly 0/B000000. Both keepers have closed their streams, 6 ms apart, and the shard refills. |
| 221 | Both stream from `s1m1`, although keepers prefer a replica each. They go on probing `s1m2`, and no probe of it fails. |
| 229 to 242 | `s1m1` is frozen. There is "no proof of freshness", and neither keeper opens a stream. |
| 276 | All members lose power. Only after that does `s1m2` get a slot again. |

`learnRun` (`internal/keeper/proof/run.go`) took a replica that had replayed more than the primary later reported as flushed for proof of lost log,
and distrusted it until it restarted. But a replica that replays a switch record reports the end of the segment while the primary may still be writing the padding.
So any `pg_switch_wal`, backup or `archive_timeout` could do this.

**The overtaking [was reproduced](assumptions.md#a-replica-that-is-ahead-of-its-primary), and a780958 allows for it.** That it caused this outage is still inferred:
the keepers' probes are not recorded, nodes do not log this verdict, and we took no status during those 55 s. The run on eight machines was not repeated.

To see whether the fix hides a real restore, we gave the ledger 16 planted restores, before and after it. One verdict changed, in the third row:

| A restored primary, and a replica with the lost log | Before | At a780958 |
| --- | --- | --- |
| The primary resumed below a position that the node had seen it hold | Noticed | Noticed |
| The node never saw the old run; the primary has not inserted up to the replica, or has not flushed up to one that is inside a segment | Noticed | Noticed |
| Likewise; the replica is at a multiple of 1 MB, which the primary has inserted but not flushed | Noticed | **Missed** |
| Likewise; the primary has flushed past the replica | Missed | Missed |

The third row becomes the fourth at the primary's next flush. So the fix widens a gap that was already there, by that delay.

### At fb2bf58

This repeated the run at 8af5b28, with its seed. Its plan had not been kept, so we rebuilt it from the table below and the logs. The faults
began within 4 s of those times, but the sides of partitions, some targets and lengths, and the times of marks were chosen anew.

| Seed | Length | Failovers | Reads answered | Sent to another node | Otherwise refused | Stalest answer | Most origin reads in a second | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36187 | 313 s | 5 | 771,426 | 92,138 | 14,683 | 1.87 s | 199 | 2 of `retained-wal` |

- **No node exited.** One had restarted between the snapshot and the first restore, and all four before the second. After each, all four showed a new mark within a second.
- **All five elections promoted a replica,** at 14, 76, 160, 203 and 223 s, the first with no notice. All 20 marks were taken. Scouts ran on both shards in both spells.
- **Two samples broke `retained-wal`.** After the power loss of all members, `s1m2` replayed about 127 MB again from its last restart point, and took connections meanwhile.
  Both keepers made slots on it, at its replay position. The rule dates a position by when that member first passed it, which was before the crash.
  The slots were under 0.5 s old, and the member needed that WAL for its own recovery, so we see no harm. The rule [was changed later](soak-and-audit.md#the-new-rule-for-retained-wal), and this record now passes.

  | Second of the record | Replayed to, MB | Oldest slot, MB | Its age by the rule |
  | --- | --- | --- | --- |
  | 270.7, before the power loss | 228.2 | 210.7 | Within the limit |
  | 274.7 | 136.2 | None | |
  | 274.9 | 202.9 | 173.2 | 84 s |
  | 275.1 | 219.5 | 184.6 | 61 s |
  | 275.3 | 228.4 | 204.7 | Within the limit |
  | 275.7 | 228.6 | 228.4 | Within the limit |
- We stopped at this finding and [another](soak-and-audit.md#two-processes-can-keep-one-name-while-etcd-is-slow), so the runs with a flood and with large rows were again not repeated.

### At 8af5b28

| Seed | Length | Failovers | Reads answered | Sent to another node | Otherwise refused | Stalest answer | Most origin reads in a second | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36187 | 308 s | 0 | 563,529 | 45,470 | 171,261 | 0.63 s | 200 | 0 |

| Fault, by the second of the plan at which it began | Seed 36187 |
| --- | --- |
| A snapshot of etcd; all three members restored from it | 3; 50, 175 |
| A primary killed, and started again 8 s later | 70, 196 |
| A primary cut from its replicas and the recorder, but not from all nodes | 9 |
| A database machine loses power; is paused; has its servers restarted | 154; 215; 26, 231 |
| Power loss of one node; of all nodes; of all members | 32; 140; 263 |
| A node killed; paused; restarted | 92; 5, 253; 288 |
| Other partitions; one-way ones | 238; 103, 280 |
| Delay and loss | 116 |
| Logical senders stopped for 8 s | 88, 250 |

- **The restores stopped the nodes.** The first ended the one node that had restarted since the snapshot, and the second all four.
  [The cause](soak-and-audit.md#a-restore-of-etcd-stops-restarted-nodes) is in the defence of a node's name. The faults from 176 to 288 s struck a tier with no node.
- **Our script failed.** The recorder's machine had no `psql`, so none of the five planned elections ran, nor any mark.
- We stopped at this finding. The runs with a flood and with large rows were not repeated.

### At cc59226

The three runs followed one another on one cluster.

| Load | Seed | Length | Failovers | Reads answered | Sent to another node | Otherwise refused | Stalest answer | Most origin reads in a second | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Default | 70451 | 314 s | 6 | 837,810 | 98,241 | 11,533 | 1.87 s | 199 | 0 |
| `-flood` | 70452 | 91 s | 1 | 233,452 | 25,888 | 5,473 | 1.70 s | 199 | 0 |
| `-large` | 70453 | 104 s | 1 | 15,769 | 11,399 | 856 | 1.16 s | 31 | 0 |

Neighbours in one call with the same key and reply count once. The flood had 21.4 million more answers, and 39,948 more refusals, of that kind.

| Fault, by the second of the plan at which it began | Seed 70451 | 70452, a flood | 70453, large rows |
| --- | --- | --- | --- |
| Logical senders stopped for 8 s | 20, 142 | 15 | 71 |
| A primary killed; failover | 146, 222 | 34 | 45 |
| A primary cut from its replicas and the recorder, but not from all nodes; failover with no notice | 55 | | |
| A database machine loses power; failover of both shards | 98 | | |
| A database machine paused; failover | 164 | | |
| A database machine's servers restarted | 70, 179 | | |
| Power loss of one node; of all nodes; of all members | 42; 128; 202 | 20; 68; none | 33; none; none |
| A node killed; paused; restarted | 84; 30, 238, 239; 250 | none; 5; none | none; 8; none |
| Other partitions; one-way ones | 8, 190, 258; 119, 220 | 40, 53; none | none; 60 |
| Delay and loss | 80 | | 17, at 200 Mbit/s |
| Eight marks in a row on each shard | 5, 247 | | |

- **Marks waited as the manual says.** Most took under 0.1 s. Marking out a second replica took 3.5 to 3.9 s, and one mark took 9.4 s across a node's
  7 s without etcd. None failed.
- **The flood** passed 120,000 reads in 54 of its seconds, and reached 567,000. Slow readers took 2,849 large rows.
- **Our scripts failed twice.** In each short run a moved clock timed out the `pg_basebackup` that rebuilt the old primary, so that shard ended with two members.
  The flood's last reset of the clocks again ended every stream, and both shards refilled.

### Earlier runs

| Commit | Seed | Length | Failovers | Reads answered | Sent to another node | Otherwise refused | Stalest answer | Most origin reads in a second | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fff8469 | 9417 | 308 s | 6 | 916,655 | 105,481 | 16,073 | 1.87 s | 200 | 0 |
| 0cbf8e0 | 3862 | 182 s | 4 | 544,483 | 60,250 | 6,630 | 1.86 s | 199 | 0 |

| Fault, by the second at which it began | Seed 9417, `fff8469` | Seed 3862, `0cbf8e0` |
| --- | --- | --- |
| Logical senders stopped for 8 s | 8, 114, 160 | 6, 115 |
| A primary killed; failover | 28, 262 | 119 |
| Both primaries cut from their replicas and the recorder, but not from all nodes; failover | 57 | 52 |
| A database machine loses power; failover of both shards, with no notice | 175 | |
| A database machine paused | 210 | 22, with a failover |
| A database machine's servers restarted | 72, 224 | 37, 69 |
| Power loss of all nodes; of all members | 99; 127 | 80; 99 |
| A node killed; paused; restarted | 48, 117, 232; 41, 171; 140, 285 | 137; 10; 163 |
| Other partitions; one-way ones | 19, 196, 250; 81, 89, 276 | none; 87, 153 |
| Delay and loss | 78, 192 | 46 |
| Clocks move: nodes and recorder; members and etcd | 2; 150 | 1; 1 |

- **The limit was reached, and not passed.** The busiest sliding second had exactly 200 reads, where earlier runs had 190:
  guards now [count permits](budget-guard.md#counting-permits).
- **Scouts** were seen on both shards, in each of the five spells of stopped senders.
- **A member's clock that jumps ahead ends its streams.** The members logged 52 and 35 replication timeouts of Freshet's
  senders, from all causes. When the second run ended by resetting all clocks at once, both shards spent their limit for 3 s.
- **One silent member of etcd is an outage of about 12 s.** After the first run its leader was frozen for 45 s. The others elected
  a new one within 1 s, but all four nodes reported that etcd did not answer until 12.1 to 12.2 s. That fits the client's keep-alive
  of 10 s, the least that gRPC allows, and its timeout. Membership stands still meanwhile.
- **A wrong explanation.** Earlier runs put a steady 8% of refusals down to small nodes and a low limit. In these runs a steady 10%
  were redirections of the readers that stay with one node.

Still earlier runs of 205 s, on the same layout with etcd 3.4.16 in at least the first two:

| Commit | Seed | Reads answered | Refused or redirected | Stalest answer | Most origin reads in a second | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1366b28 | 7101 | 377,142 | 39,914 | 1.84 s | 190 | 0 |
| 3ba03ee | 8233 | 388,284 | 41,551 | 1.80 s | 190 | 0 |
| 27ce91f | 5521 | 376,594 | 40,242 | 1.86 s | 190 | 0 |
| fadc3f3 | 6634 | 349,063 | 35,996 | 1.73 s | 190 | 0 |

In those first two, etcd stopped revoking expired leases after its clocks went back, and the nodes stayed out of touch with it.
etcd 3.7.4 did not do that. In a separate test of that time, which was not repeated, the members' clocks went back an hour just
after a guard froze. It kept its locks and its stream for its whole pause of 20 s, as [the guarantees](../docs/guarantees.md) warn.
