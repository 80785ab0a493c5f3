# Figures from before look-ups

The manual gave these until [newer ones](../docs/performance.md) replaced them. Most of the faults and overloads have not been timed since.

*Targets* are the project's own, for the ride platform that [the workloads](../workloads/README.md) describe. One virtual machine with 32 AMD EPYC vCPUs ran PostgreSQL 18, the nodes
and [the bench](../docs/sandbox.md#the-bench) over loopback, with `acks: quorum`. Its speed varies by half from hour to hour, so trust ratios over times. Figures are medians, with ranges, and **single runs where
they have no range**. † marks runs beside other heavy work. Only violations and origin peaks include the warm-up, in whose first seconds an empty cache under full load refuses reads.

**A figure that names no commit is of 8e69c2d or the work that led to it**, before the [interlock](../docs/interlock.md#cost) and many other fixes for correctness.

## The main job

`freshet bench workloads/tramline.yaml`: 4 shards, 4 nodes, 125,000 reads and 2,500 writes a second. Each row is three runs, taken in turn with the other row's.
All runs absorbed 99.0% and refused nothing, over sockets and with two copies. CPU time is that of the whole run.

| | p50, ms | p99, ms | Own write's p99, ms | Nodes, CPU s | Client and bench, CPU s |
| --- | --- | --- | --- | --- | --- |
| Target | 1 | 3 | 5 | | |
| c2d3bde | 0.88 (0.78 to 0.92) | 4.3 (3.7 to 4.4), **missed** | 7.3 (7.1 to 7.5), **missed** | 92 (85 to 93) | 135 (124 to 135) |
| The last release, 127bfb3 | 0.82 (0.81 to 0.86) | 4.8 (4.5 to 5.0) | 7.5 (7.0 to 7.9) | 126 (121 to 126) | 152 (148 to 156) |

`tramline-faults.yaml` adds three faults. All six runs absorbed 98.6% and refused 0.3%. Each commit missed one p99 in one run, and met the 20 limits otherwise. The last three columns are [`lost_s`](#faults).

| | p99, ms | Nodes, CPU s | Client and bench, CPU s | A primary crashes | Streams lag by 5 s | A node is killed |
| --- | --- | --- | --- | --- | --- | --- |
| f430f29 | 6.1 (5.4 to 6.1) | 232 (229 to 239) | 298 (296 to 306) | 0.017 (0.008 to 0.021) | 2.32 (2.28 to 2.37) | 0.006 (0.002 to 0.022) |
| 127bfb3 | 5.6 (5.6 to 6.9) | 229 (224 to 248) | 283 (281 to 298) | 0.002 (0.001 to 0.004) | 2.31 (2.31 to 2.40) | 0.011 (0.005 to 0.020) |

`faults/unattended.yaml --async` has asynchronous replicas, default settings and no operator. Hits last 1.9 s into the primary's outage, so 1.1 s of its `lost_s` is the wait for the promotion.

| `lost_s` | A replica is dead for 5 s | The primary crashes, and is replaced after 3 s |
| --- | --- | --- |
| Target | 0.1 | 1.6 |
| bb82305 | 0.059 (0.049 to 0.077) | 1.45 (1.34 to 1.48) |
| 127bfb3 | 4.4 (4.4 to 4.6) | Refused until someone marks it out |

A commit shows to plain reads on every node within 27 ms (26 to 27) at p99, of a target of 30 (`go run ./test/visible`).

## What it costs the database

In those runs each shard had 31,000 reads and 625 writes a second. Freshet took a third of a core from its members together. Probes rise while reads wait, so keep half a core free on each member.

| | Cores for each shard | Over 127bfb3's | Target |
| --- | --- | --- | --- |
| Probes | 0.10 (0.10 to 0.11) | 0.42 | 0.25, **missed** |
| Decoding | 0.14 (0.13 to 0.14) | 0.99 | 0.8, **missed** |
| Fills | 0.08 (0.07 to 0.08) | 0.77 | 0.7, **missed** |
| An idle shard; with a lone `url` † | 0.06; 0.05 | 0.56; 0.74 | 0.2, **missed** |

A fill of one key through PgBouncer costs its member about ten times as much as a direct one †.

`go test -run '^$' -bench TokenCost ./test/commit` † times the backend of a one-row transaction, over that on a table which is not cached. The ranges span six kinds of key and both `acks`.

| With | Now | Before tokens were compiled into plans | Target |
| --- | --- | --- | --- |
| The interlock alone, and a number as the key | 1.14 to 1.20 | | |
| `freshet.token` too | 1.5 to 2.0 | 1.8 to 3.7 | 1.3, **missed** |
| `Session.Write` or `Commit` | 1.6 to 2.2 | 2.7 to 4.7 | 1.3, **missed** |

## Beside Valkey

The [baselines](../baseline/README.md) prove nothing, and check their lag by a clock. Every system has the same memory, and `rueidis-cache` also that of its applications.

The peers gather reads for 1 ms, except where a name ends in `@0`.

`make compare ARGS='baseline/forty-apps.yaml --apps 40 --procs 2 --tick 1ms --warmup 14 --duration 4 --systems ...'`, three rounds at 3abff26: 4 nodes with full copies, and 40 application processes of 10,000 reads a second.
The peer is `valkey-local`, a replica over its Unix socket, which had been the best Valkey set-up at this shape. Ratios are taken within each round.

| System | p50; p99, ms | Servers; client library, cores | k reads/s for each of those cores | Over the peer's | Target |
| --- | --- | --- | --- | --- | --- |
| `freshet-local`, with callbacks | 0.57; 1.8 | 0.6; 1.7 | 173 (138 to 190) | 2.9 (2.6 to 3.5) | 3, **missed** |
| `freshet-local-blocking` | 0.65; 2.1 | 0.6; 3.9 | 89 (80 to 95) | 1.5 (1.5 to 1.7) | 2.5, **missed** |
| `freshet`, over sockets | 1.2; 7.4 | 2.4; 3.5 | 70 (66 to 73) | 1.24 (1.21 to 1.32) | 1.2, but its p99 was worse in two rounds |
| `valkey-local` | 2.0; 6.7 | 1.9; 5.4 | 55 (53 to 59) | | |
| The floor: local; over sockets | | | 960; 130 | | |

With PostgreSQL's probes, decoding and fills counted for both, the first ratio is 2.3 (2.1 to 2.7), of a target of 2. With the interlock and a token for each write too, it is 1.7 (1.7 to 2.0), of 1.5.
The library's cores are what the applications take beyond their generators' 5.1 to 5.7. With those included, the first ratio is 1.6.

The next two tables are from before groups, with all applications in one process.

`make compare ARGS='workloads/tramline.yaml --nodes 20 --apps 12 --cache-mb 1280 --procs 8 --tick 1ms --warmup 22 --duration 3 --systems ...'`, once. Freshet absorbed 98.1%, and the peers 97.3%.

| System | p50; p99, ms | Servers and stream, cores | Client library, cores | k reads/s for each of those cores | PostgreSQL, cores |
| --- | --- | --- | --- | --- | --- |
| `freshet` | 1.07; 4.1 | 4.0 | 2.0 | 20.7 | 1.5 |
| `valkey`, divided by key | 2.56; 5.7 | 3.8 | 3.9 | 16.3 | 0.7 |
| `valkey-replicas` | 1.89; 4.1 | 3.4 | 2.2 | 22.3 | 0.7 |

The targets are twice `valkey` and level with `valkey-replicas`. Both are **missed**, at 1.3 and 0.93.

`make compare ARGS='workloads/handlers.yaml --procs 8 --systems ...'`: handlers of three reads in a row, in three runs of 3 or 4 s, on 6 to 14 processors. Times include about 0.2 ms of the generator's.

| Handlers a second | Freshet | p50, ms | Peer | p50, ms | Target |
| --- | --- | --- | --- | --- | --- |
| 300 | `freshet` | 0.78 (0.76 to 0.84) | `rueidis@0` | 0.78 (0.73 to 0.82) | Level |
| 10,000 | `freshet` | 1.18 (1.17 to 1.41) | `rueidis@0` | 0.93 (0.92 to 1.00) | Level, **missed** |

In the second row, servers, client and bench took 2.4 cores with Freshet, and 4.1 with rueidis.

## Faults

`lost_s` counts reads not answered within 10 ms, in seconds of the affected shards' traffic, from a fault's start until 10 s after its end. The figures in brackets are what the other shards lost meanwhile,
which is the machine's noise. Each is `freshet bench` with that file of `workloads/`, at scale 1, and every run is listed. `tramline-week.yaml` passed twice, with 98.7% absorbed. The table has the first run. In the second the host was busier, and late replay, the new column and stopped decoding lost 0.14 to 0.15 (0.11 to 0.30).

| Fault | Target | `lost_s` | Reads refused | File |
| --- | --- | --- | --- | --- |
| A primary crashes | 0.1 | 0.005; 0.58, **missed** | 0; 4,403 | `tramline-faults`, `faults/tour`. [The second's likely cause](two-streams.md#log-that-the-replicas-stream-cannot-reach) is now covered by a scout: 18 crashes at scale 0.1 then refused nothing. |
| A switchover; a replica is lost or late | 0.1 | 0.003; 0.019 | 0 | `faults/tour` |
| A primary is paused, cut off or left running | 0.25 | 0.04 each | 0 | The same |
| A node is killed; paused, cut off, restarted or added | 0.05; 0.1 | 0.001, 0.032; at most 0.008 | 0 | `tramline-faults`, `faults/tour` |
| Every node is killed for 3 s | 95% hits in 15 s | 5.6, and 14 s | All, meanwhile | `faults/tour` |
| A tenth of a shard moves | Only its keys | 0.012, 0.013 | 0 | The same |
| Streams and scouts are 5 s behind for 10 s | 2.5 | 2.27 (0.05), 2.39 (0.09) | 45,500 | `faults/lag` |
| Only decoding is stopped for 10 s | | 0.089 (0.072) | 0 | `tramline-week` |
| Replay is 5 s late on every replica, in a write burst | 0.05 | 0.007 (0.004), 0.022 (0.019), 0.090 (0.072) | 0 | `faults/replay` with and without scouts, `tramline-week` |
| Replay is paused; blocked by a report | 0.05 | 0.009, 0.026; 0.038, 0.059 (0.017) | 0 | `faults/replay` with and without scouts |
| Replay falls 30 s behind | None refused | 0.075 (0.053), 0.120 (0.098) in 33 s | 0 | The same. Over both whole runs, own-write and strict reads had a p99 of 21 to 26 ms, which **misses** 20. At scale 0.25 it was 15 ms. |
| 85,000 rows a second flood another table | 0.05 | 0.052 (0.068), 0.093 (0.109), 0.098 (0.044) | 0 | The same, and `tramline-week` |
| The primary crashes during late replay † | 1.5 | 1.19 to 1.53 | | [Five runs](two-streams.md) |
| `ADD COLUMN`; during late replay | 0.1 | 0.003, 0.080; 0.002 | 0 | `faults/changes`, `tramline-week`. In the first, replay that fell late 11 s after a cut of both streams **refused** 234 reads. |
| Both streams are lost for 1 s; 6 s; 30 s | 0.3 once a log can be read | 0.003; 0.11; 0.17, 0.18 from then | A fifth, from 2 s into the cut | `faults/changes`, `faults/gaps`. No unchanged entry was dropped, also with `wal_keep_size` 0, but [a checkpoint can change that](../docs/lag.md#when-both-streams-are-lost). |
| Both keepers are killed | 0.3 | 0.074, 0.080 | 309, 485 | `faults/gaps` |
| Each node restarts beside an open transaction | None refused | At most 0.003 | 0 | `tramline-week` |
| One transaction of 300,000 rows; of a million | Other shards' p99 of 10 ms | 0.024; 0.135 (0.108) | 0 | `tramline-week`, `faults/bulk-unhedged`. In the second, the others' p99 was 8 ms at worst, and their slowest read 75 ms. |

These come from `go test ./test/e2e -v -run 'StandsIn|APipelineReads'`, five runs each †.

| Fault | Target | Measured |
| --- | --- | --- |
| Both keepers lose the store | Replaced within 2 s | A strict read is answered after 1.5 to 1.8 s, and no entry is dropped |
| A stock client's read behind one of a dead shard | p99 5 ms | 1.7 to 4.4 ms |

`soak.yaml` passed at scale 0.1 †, through 217 faults in 31 minutes, with no violation and a last p99 of 2.7 ms.

The stream from the primary costs it 0.07 of a core at 625 writes a second, a tenth of what the writes themselves do, and its probes and fills 0.03. It holds 41 MB of WAL, and at most 71.
A primary died [in the middle of a record](two-streams.md#log-that-the-replicas-stream-cannot-reach) at none of 513 random instants, and in a flood at 1 of 184.

## Under pressure

All of these are †, on real PostgreSQL. A row that names no workload comes from `go test ./test/scarcity -bench . -benchtime 1x`, with medians and ranges of three runs on six cores. Late is over 10 ms.
[journal/overload.md](overload.md) has the methods, and what was tried.

| Case | Target | Measured |
| --- | --- | --- |
| A cold start of 16 shards, with the store and the load on the same six cores (`faults/cold-short-of-cpu.yaml`, one run) | Answers only rise | 35% answered in the 2nd second, 69% in the 10th and 79% in the 20th. The generator sent 3% of calls late, which fails the run. Before [shedding](../docs/architecture.md#the-origin-limit), on a busier machine, 0 to 7% throughout. |
| A node of one core is offered twice its capacity, in rows of 16 KB (nine runs) | 80% of its capacity answered | 71% (52 to 96), **missed** |
| Ten times its capacity (eight runs) | The same | 91% (62 to 117). The capacity itself varied by half between runs. |
| Twice and ten times, for a stand-in node that works 20 µs on each small row and has no store (`go test -bench Overload ./test/goclient`) | The same | 94 to 100% of its 47,000 reads for each second of CPU time that it got |
| After the overloads with large rows, at half its capacity | Normal within 1 s | 1.1 s (0.5 to 1.4, and over 3 in two runs), **missed** |
| One of six nodes is killed at 70% of what they sustain | `lost_s` 0.05 | 0.23 (0.03 to 1.05), **missed**. The 5 s before the kill lost 0.04 to 0.17. |
| Multi-gets of 50 cold keys at 1.1 times the origin limit | 15% of calls fail | 13.2% (13.0 to 13.9) |
| 300 misses a second beside a flood of 20,000 absent keys | 99% answered, as fast as usual | All answered, but 18% (4 to 39) late, **missed**. On 32 cores, 0.4 to 41% late in three earlier runs. |
| Those misses beside a reader of a 300 MB row; beside 20,000 reads a second of a frozen shard | The same | All answered. 0% (0 to 4.7); 0.5% (0 to 2.5) late. |
| A keeper is stopped for 50 ms in every 100: misses; strict reads | No more late than if it is frozen: 0.5%; 0.4% | 0.4% (0 to 0.6); 2.4% (0 to 5.0), **missed** for strict reads |
| 5,000 TLS clients dial a node of two cores, and wait as the Go client does | Twice the handshakes' own time | All connect in 5.4 s (4.1 to 6.4), which is 1.1 times that |
| They give up after 1 s, and dial again at once | The same | 9.0 s (5.8 to 10.6), which is 1.7 times (1.5 to 2.2) |
| One shard takes 48 MB of updates a second (`large-rows.yaml`); ten times that is offered (one run each) | Stays fresh | None refused and 99.96% absorbed in both. The store took only 114 MB a second. |
| A node joins while the others cannot reach etcd (`faults/join-split.yaml`, one run at scale 0.25) | None refused | None. The run failed the file's p99 of 10 ms, at 14. |
| A node is killed while memory is full of unread rows (an end-to-end test) | No refill | 2 origin reads for 3,000 hot rows |

## Several machines

`workloads/tramline-real.yaml` without its lost zone, run as [the bench](../internal/lab/bench/README.md#several-machines) describes: 64 shards, 20 nodes that each [held every key](removed.md), and 200 applications that all read all 3 million rows, at 2 million reads and 40,000 writes a second.
It starts cold, and after 35 s measures for 90 s, through a primary's crash, late replay, an added column and a killed node. The 72 machines were crowded virtual ones of 7 or 8 cores, on a tunnelled network that slowed
down under this load. The one run had no violation. [journal/scale.md](scale.md) has the earlier ones, and the profiles.

| | Target | Measured |
| --- | --- | --- |
| Most origin reads of a shard in a second | 4,000 | 3,665 |
| Absorbed | 98.5% | 98.5%, and 99.1% once warm |
| From cold to 95% absorbed | 18 s | 40 s, **missed** |
| Reads refused | None once warm | 0.2%. After the first 65 s, 685 of 120 million, nearly all as the node was killed. |
| p50; p99, ms | p99 within 2 ms of a bare round trip's | 16; 198, **missed** |
| A bare round trip's p50; p99, ms | | 12; 94 |
| `lost_s` of the crash, the late replay and the new column, beyond the other shards' | 0.1 | 0.01, 0.01, 0.07 |
| Nodes; client and bench; probes; decoding, cores | | 45; 42; 5.7; 7.9 |

One node was not ready at the start, so 19 served. Most reads took over 10 ms with or without a fault, as did most bare round trips, so `lost_s` says little here.

At a quarter of the shards, an earlier version of that code took 0.9 of c2c423e's cores, generators included. The target of a half is **missed**.

With `workloads/capacity.yaml` and nodes of one thread (`GOMAXPROCS=1`), each of 4 nodes answered at most 102,000 reads a second, and each of 20 at most 63,000. That is 62%, and **misses** a target of 90%.
