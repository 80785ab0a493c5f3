# The roofline

**Problem.** Tramline's 200 applications on separate machines made nearly each read a packet of its own, which filled the network. To choose among
cures, and to know when to stop, we needed what the hardware allows on each critical path.

The *roofline* adds up the steps that a design cannot avoid. A *floor* is the least program that we know for a shape: it moves and checks every row, and has no
proofs, misses or eviction. When Freshet beats a floor, improve the floor. `make roofline` prints both, with Freshet's figures beside them.
[docs/performance.md](../docs/performance.md) has the current ones. Those here are of c2c423e, on a virtual machine with 32 EPYC vCPUs whose speed drifts by a third.

## What a step costs

| Step | ns |
| --- | --- |
| Go's clock; a clock by system call | 40; 280 |
| A row of 640 bytes, of 3 million, found and copied: among 16 that are prefetched; alone; alone on 4 KB pages | 165; 580; 940 |
| A goroutine blocks and resumes | 210 |
| 1 KB: copied; more in a TCP message; through AES-GCM | 60; 80; 230 |
| A message sent and received: Unix socket; TCP; TCP at 1 ms intervals | 2,100; 5,500; 13,500 |
| **A thread sleeps and wakes** | **37,000** |
| A request and its answer, when both threads sleep in between | 94,000 |

One wake-up costs as much as 200 rows. So count wake-ups and packets first, and our own cycles last.

## Three layouts

Cores for 2 million reads and 60,000 changes a second, with 20 nodes and 200 applications whose reads come in batches 1.5 ms apart.

| Layout | Rows | Messages | Wake-ups | Roofline | Floor, less its generator's tick |
| --- | --- | --- | --- | --- | --- |
| Two holders a slot | 0.4 | 19 | 5.4 | 25 | Crowds the machine |
| Full copies | 0.7 | 3.7 | 5.4 | 10 | 13.8 |
| Full copies in shared memory | 2.3 | 0.1 | 0.4 | 2.8 | 4.7 |

That is why there are [copies](copies.md) and [local reads](local-reads.md).

## Rough trials

Commit 9214d1e holds their patches to c2c423e, as `test/roofline/trials.patch` and `primary-stream.patch`. The project's tests were not run on them.
Each application is a process that reads 10,000 single keys a second. Cells are cores of nodes and client library; p50; p99, in ms.

| | 4 nodes, 40 applications | 20 nodes, 12 applications |
| --- | --- | --- |
| c2c423e | 9.5; 1.35; 7.3 | 9.1; 1.5; 5.3 |
| The floor of full copies | 4.7; 0.6; 1.2 | 2.5; 0.65; 1.2 |
| Full copies, and a client stays with one node (15 lines) | 5.9; 1.1; 3.0 | 4.8; 1.0; 2.1 |
| That, a client tick of 2 ms, and a feed every 25 ms (110 lines) | 3.3; 2.1; 4.2 | 2.7; 2.1; 4.3 |

**The tick is a trap.** Those generators' reads are independent, and a handler's are not. In a service whose handlers make three reads in a row, a tick of 0.25, 1 and 2 ms made
them 1.6, 3.1 and 5.4 times slower, and saved at most a fifth of the service's CPU. Hence `workloads/handlers.yaml`, and the rule that no saving may come from making a read wait for a clock.

Other trials, with 20 nodes and 12 applications. The applications' cores include a generator of 1.2.

| Trial | Nodes | Applications | p50; p99 | Remark |
| --- | --- | --- | --- | --- |
| None | 5.1 | 7.5 | 1.6; 7.6 | |
| `Linger` 2 ms | 4.7 | 5.0 | 2.5; 5.0 | |
| Client tick 1 ms, and answers wake nobody | 4.8 | 4.5 | 2.4; 4.3 | It would throttle a closed loop. |
| Client tick 2 ms; with io_uring | 4.4; 4.5 | 3.9; 3.5 | 3.9; 5.8 | 90 lines for 0.4 cores |
| Node tick 1 ms | 4.3 | 7.5 | 1.7; 4.2 | |
| The feed and its probes every 25 ms | 4.8 | 8.1 | 1.4; 5.7 | Probes fall from 0.72 to 0.29 cores. A commit shows after 51 ms at p99, not 11. |
| Both ticks and that feed, with two holders | 3.1 | 2.7 | 3.1; 4.6 | The best without copies |
| Rarer polls and heartbeats; polling fewer sockets; parking sooner or never | 4.9 to 5.1 | 7.4 to 8.1 | | No gain |
| The 110 lines, in memory too small for the rows | 8.1 | 2.0 | 2.8; 9.9 | Origin reads rise from 20 a second to 12,600. |

At the real size, on 73 machines, in one window of 15 s each:

| | Nodes | Client library | p50; p99 | Packets a second with clients | Failed | With no reads: nodes; PostgreSQL's probes; streams |
| --- | --- | --- | --- | --- | --- | --- |
| c2c423e | 14.0 | 28.5 | 110; none | 2,380,000 | 1.2%, later 7 and 16% | 7.0; 8.6; 5.2 |
| The 15 lines | 16.9 | 13.1 | 3.7; 8.8 | 374,000 | 0 | 14.2; 8.0; 5.4 |
| The 110 lines | 11.0 | 5.6 | 3.7; 7.4 | 249,000 | 0 | 7.9; 4.1; 5.4 |

Once reads are cheap, following the store is the largest cost. The trials also pushed every fill to all 20 nodes, and twice in three tries an empty tier had not settled after 60 s.

## Lost traffic

Here the limit is `origin_limit`. `test/roofline/origin.py` works it out for one shard of `tramline.yaml`.

| Event | Limit | c2c423e | So |
| --- | --- | --- | --- |
| A node or a primary dies | 0: a hedge takes 3 ms | `lost_s` 0.001 | At the limit |
| No log can be read | 19% of reads refused | 1.94 in 10 s | At the limit |
| A shard is emptied | 0.64; 0.78 if only misses are filled | 0.83 to 1.15 | Little to tune. Do not empty it. |
| Only the keys that changed in 5 s, or 30 s, are reloaded | 0.7 s, or 3.2 s, of the limit | The shard is emptied | The headroom was here. |

## What `make roofline` measures

| Path | Floor | Freshet |
| --- | --- | --- |
| A hit | A server that looks up a number and copies a row, under 64 connections | One node under the same generator: both on one core, and then on any |
| A read | Nodes, feeders and applications, all of their time | Nodes and application processes, less the same applications with no cache |
| A commit | Two feeders and the nodes | All that the nodes spend with no reads, their probing included |
| A probe | A replica's time for an empty query, 5 ms apart | The time of its probing processes, for each time that they slept |

`freshet bench --apps` keeps its applications in one process, so that one checker sees every write. They then share a scheduler, which hides some
wake-ups. The cost of a client is therefore measured here, and its answers are judged there.

## The main job got dearer

With one application and four nodes, `tramline.yaml` ran three times each at c2c423e and 035e942, in turn, on a host that kept its processors waiting for 7 to 1,656 s a run. Nodes took 85 and 88 s of CPU time before, and 111 to 137 s after.
p99 was 3.9 and 4.3 ms before, and 5.1, 10.3 and 47 ms after. The old code's other run collapsed, under the longest wait. A run of 15 s at 71eca96 had passed, with 4.8 ms.

[node-cpu](node-cpu.md#the-main-job-got-dearer-and-then-cheaper) has the profile and the cure.
