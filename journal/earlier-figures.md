# The figures of `fed31b5`, on two machines

These are kept because they show how much the machine decides. Both had 32 AMD EPYC vCPUs. **A** is the slower, and some of its runs waited for their
host. **B** is the machine of [the current figures](../docs/performance.md), on a day when it was mostly faster. Figures are medians of three
runs unless marked, and † marks those of `cc59226`.

## The main job

`freshet bench workloads/tramline.yaml`: 4 shards, 4 nodes, 125,000 reads and 2,500 writes a second. Every run
passed, absorbed 99.0% and refused nothing.

| Machine | p50, ms | p99, ms | Nodes, cores | Client and bench, cores |
| --- | --- | --- | --- | --- |
| Target | 1 | 5 | | |
| B | 0.50 (0.50 to 0.51) | 1.6 (1.6 to 1.7) | 1.02 (1.02 to 1.08) | 1.39 (1.37 to 1.45) |
| A | 0.84 (0.84 to 0.88) | 3.2 (3.0 to 4.0) | 1.31 (1.25 to 1.48) | 1.74 (1.66 to 2.08) |
| A, the first release (`2da6b6f`), in turn with that | 0.90 (0.90 to 0.98) | 3.4 (3.2 to 3.9) | 1.75 (1.75 to 1.79) | 2.26 (2.24 to 2.36) |

On A, v0.1.0 cannot carry this load: it refused 66 to 70% of reads.

These variations ran on A, for 10 s after a warm-up of 25 s. All but the first row are single runs. None refused a read.

| Change | Absorbed, % | p50, ms | p99, ms | Nodes, cores | Client and bench, cores |
| --- | --- | --- | --- | --- | --- |
| None | 98.6 | 0.82 (0.80 to 0.88) | 3.6 (3.5 to 3.7) | 1.67 (1.44 to 1.71) | 2.14 (1.90 to 2.16) |
| Skew 0.6 | 98.9 | 0.75 | 3.0 | 1.40 | 1.88 |
| Skew 1.25 | 98.0 | 0.89 | 4.1 | 1.70 | 2.20 |
| Rows of 50 bytes | 98.6 | 0.89 | 3.6 | 1.39 | 1.90 |
| 100 rows of 1 MB, 500 reads/s | 97.7 | 0.97 | 9.3 | 0.54 | 0.35 |
| `--delegated-fills` | 98.6 | 1.04 | 4.7 | 2.11 | 1.93 |
| `--blocking` | 98.6 | 0.72 | 3.8 | 2.14 | 3.60 |

## Beside memcached and Valkey

```sh
make compare ARGS='workloads/tramline.yaml --warmup 25 --duration 10 --systems null,freshet,freshet@2ms,valkey@3ms,memcached@3ms'
```

A ran with `--warmup 18 --duration 15`. `@2ms` is how long the client gathers reads. The [baselines](../baseline/README.md)
keep one copy and prove nothing. The last column counts the client library, the servers and the stream's handling.

| Machine | System | p99, ms | Library, cores | Servers and stream, cores | k reads/s per core |
| --- | --- | --- | --- | --- | --- |
| B | `freshet` | 1.7 | 0.65 | 1.00 | 76 (69 to 78) |
| B | `freshet@2ms` | 4.5 | 0.40 | 0.78 | 106 (93 to 117) |
| B | `valkey@3ms` | 4.1 | 0.33 | 0.44 | 163 (132 to 164) |
| B | `memcached@3ms` | 4.1 | 0.29 | 0.61 | 139 (114 to 150) |
| B while slow † | `freshet@2ms` | 5.3 | 0.62 | 1.45 | 60 (57 to 63) |
| B while slow † | `valkey@3ms` | 4.4 | 0.65 | 0.76 | 89 (89 to 100) |
| A | `freshet` | 3.2 | 0.96 | 1.68 | 47 (42 to 53) |
| A | `freshet@2ms` | 6.1 | 0.66 | 1.25 | 66 (62 to 67) |
| A | `valkey@3ms` | 4.6 | 0.50 | 0.59 | 115 (95 to 125) |
| A | `memcached@3ms` | 4.5 | 0.37 | 0.77 | 109 (106 to 113) |

The target is twice the better baseline, with a p99 of at most 5 ms. It is **missed**: the ratio is 0.65 on B, and 0.68 while it was
slow, with a p99 just too high to count. On A,
where `freshet@2ms` is too slow to count, it is 0.41.
The difference is [the traffic between nodes](node-cpu.md#the-floor-for-any-placement): one node alone costs what one Valkey does.

### A hit's cost to the server

`scripts/with-peers test/hitcost/run`, on A: CPU time in µs for a key, with a million rows of 400 bytes and one core.
The first three rows have nine alternating rounds. The ratio is the better peer's time over Freshet's. The script's header
names the variations.

| Request | Freshet | Valkey | memcached | Ratio | Target |
| --- | --- | --- | --- | --- | --- |
| `GET`, 64 pipelined, on B † | 0.28 (0.27 to 0.34) | 0.60 (0.57 to 0.75) | 1.30 (1.15 to 1.45) | 2.2 | 2.5, **missed** |
| `GET`, 8, on B † | 1.06 (0.91 to 1.21) | 1.41 (1.28 to 1.62) | 1.56 (1.36 to 1.73) | 1.3 | 1.5, **missed** |
| `GET`, 1, on B † | 6.5 (6.2 to 7.4) | 7.3 (6.8 to 7.9) | 6.6 (6.0 to 6.9) | 1.0 | 1.2, **missed** |
| `MGET` of 64 | 0.50 (0.47 to 0.51) | 0.77 (0.73 to 0.91) | | 1.5 | |
| `FCALL_RO get`, 64 | 0.53 (0.51 to 0.55) | | | | |
| The Go client's frames, 60 | 0.50 (0.49 to 0.51) | | | | |
| TLS, 64 | 0.66 (0.62 to 0.68) | 1.40 (1.37 to 1.41) | | 2.1 | |
| TLS, 1 | 14.3 (12.8 to 14.7) | 16.8 (14.9 to 18.1) | | 1.2 | |
| Rows of 50 bytes, 64 | 0.38 (0.37 to 0.40) | 0.76 (0.75 to 0.79) | 1.55 (1.54 to 1.56) | 2.0 | |
| 300 rows of 1 MB, 1 † | 272 (228 to 371) | 258 (236 to 308) | 249 (196 to 301) | 0.92 | |
| Rows of 3.9 MB, 1, on B † | 816 (760 to 903) | 805 (749 to 821) | 803 (748 to 858) | 0.98 | |

At depths 8 and 1 [the sockets alone](hit-path.md#the-floor) take nine tenths or more of what the targets allow.

## Faults

`lost_s` counts reads not answered within 10 ms, in seconds of the affected shards' traffic. The table has six runs on A of
`freshet bench workloads/faults/tour.yaml`, at `22e9da1`, which serves as `fed31b5` does. Faults that share a letter ran at
once on different shards, and a node was away for 4 s. Rows that name a file have five runs of it instead. No shard
received more than 3,991 reads in a second, of 4,000 allowed.

| Fault | Target | `lost_s`, best to worst | Reads refused | Also |
| --- | --- | --- | --- | --- |
| Primary crash (a) | 0.1 | 0.002 to 0.015 | 0 | |
| Switchover (a) | 0.1 | 0.001 to 0.010 | 0 | |
| Replica lost, or 5 s late (a) | 0.1 | 0.001 to 0.015 | 0 | |
| Primary paused, cut off, or left running (b) | 0.25 | 0.037 to 0.133 | 0 | |
| Streams 5 s behind for 10 s (b) | 2.5 | 2.07 to 2.26 | About 45,500 | 95% hits at once afterwards |
| Stream's position lost (c) | 95% hits in 15 s | 1.20 to 1.28 | About 27,500 | 13 s |
| A tenth of a shard moved (c), and moved back | Only its keys | 0.014 to 0.029 | 0 | Origin reads up 0.6 and 1.2% |
| A million rows in one transaction (`bulk.yaml`) | Other shards unaffected | 0.97 to 1.34 | About 19,400 | Other shards lost 0.05 (0.04 to 0.38); largest node 334 MB, against 289 without |
| Node killed | 0.05 | 0 to 0.004 | 0 | |
| Node paused, or cut off from clients, store, nodes or etcd | 0.1 | At most 0.029 | 0 | |
| Rolling restart, and a node added (`rolling.yaml`) | None refused | At most 0.004 each | 0 | No rise in origin reads |
| etcd down for 60 s (`coordinator.yaml`) | None refused | 0.002 to 0.062 | 0 | No rise in origin reads |
| Every node killed for 3 s | 95% hits in 15 s | 5.0 to 5.4 | All, meanwhile | 13 to 14 s |

Origin reads rose by at most 0.03% of reads for any fault of one member or one node. The tour also adds a node, 10 s
before it kills them all. In two runs one read was refused in that window, probably one that was under way at the kill.

These figures need processors to spare. On B while it was slow and shared, five runs † had no violation, but lost 0.09 to 0.50 to a
deposed primary, 2.1 to 3.0 to lag, and 5.8 to 7.2 to the death of every node. One run missed the first target, and two the second. Two of them were whole tours, which met all the other
targets. [The code before did no better there](soak-and-audit.md#faults-on-a-slow-machine).

The bench's delay holds up [scouts](../docs/lag.md) too. When only decoding is late they help: with a shard's logical senders
starved for 10 s, no read was refused and `lost_s` was at most 0.012, against 2.0 without scouts
([method](lag.md#what-it-gains)).

Beside the baselines, on B, one run each of `make compare ARGS=workloads/faults/NAME.yaml`:

| File | Freshet | memcached | Valkey |
| --- | --- | --- | --- |
| `failover`: a crash and a switchover | `lost_s` 0.002 in all; none refused | 0.002; 53 refused | 0.002; 53 refused |
| `node-kill`: two kills | 0.0002; none refused; no rise in origin reads | 0.023; 2,389 refused; up 3% | 0.026; 2,384 refused; up 3% |
| `lag` | 1.97; 44,997 refused | 0, with **118,585 violations** | 0, with **118,016 violations** |

## Other targets

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| Client CPU for a read, 1,000 goroutines, row check included (`compare --preload --procs 4`) | A third of rueidis's | B, at `8c0229a`: 3.06 µs (2.84 to 3.32). That is 0.32 of rueidis with its defaults, and 0.85 of it with a flush delay. With 18 threads, 0.39 and 0.73. | **no**, if rueidis is tuned |
| Hit p99 on one four-core node with 3 million entries ([command](../baseline/README.md)) | 1 ms, and Valkey's | B: 0.53 (0.46 to 0.53), against 0.66. A: 1.42 (1.34 to 5.82), against 1.33 | **on B** |
| CPU of nodes and bench with `token_share` 1, against 0 | +15% | A: +3% (1 to 11) | yes |
| A token's length, in the main job | 100 bytes | Mean 23, p90 47, p99 186 ([method](tokens.md)) | yes |
| Reading one's own write in the main job, p99 | 5 ms | B: 3.0 (2.8 to 3.1). A: 5.5 (5.2 to 7.8) | **on B** |
| A strict read, with `strict_share` 0.01 for 10 to 15 s, p99 | 10 ms | B: 4.3 (3.9 to 6.9). A: 10.2 (8.8 to 11.3), and the nodes take 2.3 cores | **on B** |
| Commit to visible on both holders, p99 (`go run ./test/visible`) | 10 ms | A: 9.9 (9.8 to 9.9) at 2,500 commits/s; 8.6 (8.5 to 10.1) at 100 | barely |
| Memory for a filled entry beyond key and row, the whole process counted (`KEYS=3000000 MEMORY_MB=1536` for `hitcost`) † | 64 bytes | B, two runs: 69, against Valkey's 87 and memcached's 75 | **no** |
| One key with 500,000 reads/s (`workloads/hot-key.yaml`) † | None refused | B: none. With rows of 12 to 16 KB, [refusals begin](client-batching.md#a-flood-of-large-rows) between 160,000 and 250,000. | yes |
| The same: p99 of other shards' reads † | 5 ms | B: 3.0 (3.0 to 3.8). The hot key's own was 7 to 26. | yes, on B; not run on A |
| An idle node, of four with four shards | 5% of a core | A: 2.2 to 2.8% | yes |

## B, beside other work

Some runs of `8af5b28` to `fb2bf58` shared B with the audit or the tests. None found Freshet breaking a promise.

- The main job had a p99 of 4.2, 4.9 and 6.7 ms, and a p50 of 0.88 to 1.38. Two runs of three failed the file's limits.
- On 14 processors at a load average of about 50, Freshet suffered more than the baselines. It lost 0.04 and 0.07 s to the failovers, 0.15 and 0.17 to killed nodes, and 8.7 to lag.
  They lost 0.01 to 0.05, 0.01 to 0.02, and 0.5 to 0.8, the last with 118,000 violations each.
- Timed in turn with `cc59226` for 6 s, the nodes took 1.68, 1.92 and 2.05 cores against 1.62, 1.71 and 1.90, and p99 was 2.8, 3.2 and 9.1 ms against 2.8 to 2.9.

## B on a slow day

These are of `b0d69d1` and `33a7d20`, before [the store was held to two thirds of the processors](bench.md#the-store-gets-two-thirds-of-the-processors). None had a violation.

| Measure | Three runs |
| --- | --- |
| The main job's p99, ms | 3.5, 4.7, **9.8** |
| Reading one's own write, p99, ms; a strict read, one run | **6.7, 10.6, 17.4**; **16.1** |
| k reads/s per core: Freshet; memcached | 45 to 50; 83 to 186, a ratio of 0.41 |
| `lost_s` to a deposed primary | 0.08, **0.36**, **0.54** |
| `lost_s` to lag | 2.24, **2.80**, **3.12** |
| Reads refused for one node's fault | 1, 155 and 0. [Keepers](budget-guard.md#offers-that-went-astray) and [the client](two-copies.md#one-refuses-and-the-other-hiccups) have since changed. |

An idle node took 2.7 to 3.0% of a core then, and 4.6 to 4.8% at `560daca`. That is the machine: in three alternating pairs, `009a21c`, which serves as `33a7d20` does,
took 4.8 to 5.1%, and `560daca` 4.5 to 4.7%.

## Before copies

`docs/performance.md` at c2c423e has every figure of the design with two holders a slot. Under the present bench ([how](bench.md#several-applications)), its nodes and client gave these, in one run each,
just before the present code's run of the same shape:

| Shape | Code | p50; p99, ms | Nodes, cores | Client and bench, cores | Probes, cores |
| --- | --- | --- | --- | --- | --- |
| `tramline.yaml`, 20 nodes, 12 applications | Then (the host was short of CPU) | 14; 74 | 5.9 | 3.2 | 0.75 |
| | 71eca96 | 1.8; 22 | 7.4 | 2.7 | 0.82 |
| `handlers.yaml`, 40 applications; a whole handler | Then | 1.03; 3.7 | 1.7 | 3.2 | 0.48 |
| | 71eca96 | 1.01; 4.7 | 1.7 | 2.5 | 0.17 |

Streams 5 s behind cost more than they did: in one pair of runs of `faults/lag.yaml`, `lost_s` was 2.15 then and 3.04 at 8b64ecf. Both spent the whole limit, 3,920 fills a second.
Refusals rose by a tenth. The rest is reads that are answered, but after 10 ms: about 1,500 a second then, and 4,000 now, which is about one for each fill. We have not found what delays them.
