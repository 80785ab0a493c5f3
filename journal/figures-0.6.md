# The figures of release 0.6

[The manual](../docs/performance.md) gives the medians. This page has each run, and each target of the release's work.

Each set of runs had a fresh virtual machine with 32 AMD EPYC vCPUs to itself, whose memory was touched once beforehand. Its host had other tenants. PostgreSQL 18 kept its data on the disk, unless said.
One run [told 20 watchers late](#watches). No other had a violation, and none had an origin peak above its limit. No run was repeated or left out. The release's code is 7dd62748, and each section names the commit that it timed.
The two earlier commits lack the last changes to first probes, promotions and watches.

## Targets

A *roofline* is what the hardware, or the origin limit, allows. For a miss, the last column links to the attempts and to what stands in the way.

| Tickets | Target | Roofline | Measured | Miss |
| --- | --- | --- | --- | --- |
| The primary's CPU for a write with a checked key, over one with no token: in SQL | 1.2 | 1 | 1.20 (1.18 to 1.22), on the line | |
| The same through the Go client | 1.2 | 1 | **1.54** | [ticket-writers](ticket-writers.md#cost) |
| Those over a write to an uncached table | 1.5 | 1.17 | 1.40; **1.80** | The same |
| Writers' CPU in the main job, over 0.5's | 0.65 | | **0.77**; 0.70 with faults | [ticket-writers](ticket-writers.md#the-main-job-on-an-idle-machine) |
| Its p99 on disk, over 0.5's | 0.5 | | **0.67**, on a busy host. With faults, on a quiet one, 0.46. | [tail-latency](tail-latency.md) |
| `lost_s` of a failover; of a lost node | 0.02; 0.02 | 0; 0 | 0.017, with one run at **0.033**; 0.012 | |

| Staying warm | Target | Roofline | Measured | Miss |
| --- | --- | --- | --- | --- |
| All nodes killed, with no saved rows: seconds refused | 2 | 0.75 | 1.66 | |
| All stopped, with saved rows | 1 | 0 | 0.00 | |
| `tramline-restart.yaml`; `tramline-large.yaml` | Their limits | | Passed, three times each | |
| A save's effect on the hits' p99 | Under 10% | | -7 to +8% | |
| Memory for a fifth of the rows on each node: seconds refused once settled | 0 | | 0.00 | |
| A replica 80 ms away: `lost_s` | 0.05 | 0 | **Not shown.** 0.14 in one run on a crowded machine | [reads-that-wait](reads-that-wait.md#slow-machines) |
| A keeper that runs a tenth of the time: `lost_s` | 0.1 | 0 | 0.01 | |
| Sixteen shards on a server that stalls for 3 s: seconds refused | 2 | 1.7 | **3.1** (2.9 to 3.6) | [logins](logins.md#what-each-change-gained), [reads-that-wait](reads-that-wait.md#slow-machines) |
| Its failed writes, over those with no nodes | 2 | 1 | **3.0** (2.0 to 3.6) | The same |
| 10,000 partitions on three cores: seconds refused | 1.5 | 0 | 0.00, in one run on a crowded machine | |

| The read path | Target | Roofline | Measured | Miss |
| --- | --- | --- | --- | --- |
| One node's cores at 640 shards and 400,000 changes a second; its oldest horizon | 3; 0.5 s | | 2.0; 0.44 s | |
| With a million reads a second: cores; hits' p99 | 5; 1 ms | | **7.5; 45 ms** | [hit-tail](hit-tail.md#what-stands-in-the-way) |
| A change applied, µs | 1 | 0.4 | **3.4**, with the node's keeping of shards | [tenfold](tenfold.md) |
| A fill received when cold, µs | 3 | 0.7 | **Not shown.** The rig's 61 includes the node's own misses and its keepers' fills. | [tenfold](tenfold.md) |
| Hits a second among 30 million rows, on eight cores | 8 million | 16 | **6.1**, at an earlier commit | [hit-path](hit-path.md#one-copy-and-tokens) |
| A hit's p99 beside the feed, over Valkey's with none | 1.5 | 0.75 | **3.5** | [hit-loops](hit-loops.md), and [below](#hits-alone) |
| Hits for each core over Valkey's, in batches of 10; of 32 | 1.5; 2.2 | 1.8; 2.8 | **1.43; 1.74** | [hit-path](hit-path.md#one-copy-and-tokens), [unhurried-hits](unhurried-hits.md#hits-for-each-core) |
| Forty applications, over Valkey: sockets; local reads | 2; 6 | 2.7; 17 | **1.13; 2.9** | [unhurried-hits](unhurried-hits.md#forty-applications) |
| The main job in tmpfs, over 0.5's: hits' p99 | 0.4 | 0.3, a bare round trip | **0.78** | [unhurried-hits](unhurried-hits.md#the-tail) |
| The p50 of its misses; of its own writes | 0.6 | | **0.91; 0.92** | [reads-that-wait](reads-that-wait.md) |
| Its p99 on disk, over 0.5's | 0.4 | | **0.67**; **0.46** with faults | [tail-latency](tail-latency.md) |
| Its nodes' CPU, over 0.5's | 0.6 | | **1.04** | [tenfold](tenfold.md#a-second-pass), [hit-loops](hit-loops.md#what-it-gains-by-itself) |
| Its probes' CPU, over 0.5's | 0.5 | | **0.65** | [probe-cost](probe-cost.md#a-second-look-for-release-06), [reads-that-wait](reads-that-wait.md) |
| No loss of absorption; no longer cold start; no higher `lost_s` | | | 99.02% for 99.01; 13 s for 13; each of the three faults' medians is lower | |
| No longer wait for a lone read | | 113 µs | 118 µs, and Valkey's 136. Not timed beside 0.5. | |

| Snapshots and watches | Target | Roofline | Measured | Miss |
| --- | --- | --- | --- | --- |
| Snapshots torn; refused, also at 300 writes a second | 0; 0 | | 0; 0, of 271,438 | |
| Snapshots that take one round, when warm | 99% | | 99.86%, and 97.3% on those busy rows | |
| Their cost over a multi-get's | 1.1 | 1 | 1.02 by the p50. By the node's CPU at an earlier commit, 1.02 for 4 keys and **1.12** for 32. | [snapshots](snapshots.md#measured) |
| Cores a node, with a million watches on three | 0.5 | 0.03 for the rounds | **0.54** | [watches](watches.md#half-a-core) |
| From acknowledgement to wake-up: p50; p99 | 15; 50 ms | | 11; 26 ms | |
| A node's death: origin reads added; time until all are current | 0; 3 s | | 0; at most 1.5 s | |
| Each write, or word that the watch is not current, within 2 s | Always | | **20 watchers were late** in one run of three | [late-watchers](bugs/late-watchers.md) |

## The main job

`freshet bench workloads/tramline.yaml`, with each commit's own bench: the first version (e13c960), release 0.5 (43ec454a) and 7dd62748 in turn.

**The host was busy in the first two rounds.** The machine's processors waited for it for 1,331, 383 and 31 s during the two older versions, and for 932, 570 and 94 s during 0.6 and its watches. A quiet round has under 20.
So these p99s are partly the host's. On an earlier day, 4168b1ff had 3.8 to 5.3 ms against 0.5's 9.7 to 11.1.

| | The first version | Release 0.5 | 0.6 |
| --- | --- | --- | --- |
| The file's limits | Failed in all | Failed in all | **Failed, failed**, met |
| Absorbed, % | 25.5, 26.0, 27.5 | 99.01 in all | 99.02 in all |
| Refused, % | 73.5, 73.0, 71.5 | 0 | 0 |
| From cold to 95%, s | Never | 13 in all | 13 in all |
| p50, ms | None | 1.70, 1.02, 0.97 | 0.88, 1.21, 0.92 |
| p99, ms | None | 12.9, 9.3, 8.8 | 6.2, 10.9, 4.0 |
| A multi-get's p99 | None | 15.1, 10.1, 9.7 | 7.2, 13.1, 4.8 |
| An own write's p99 | None | 16.3, 12.2, 11.7 | 10.4, 17.3, 6.7 |
| p99 of the generator's own lateness | 99.8, 8.0, 3.1 | 4.9, 3.6, 3.2 | 2.5, 4.2, 1.7 |
| CPU s: nodes | 101, 121, 127 | 88.5, 84.5, 82.2 | 87.8, 92.7, 86.0 |
| Client and bench | 188, 186, 176 | 117.5, 106.8, 102.5 | 104.7, 111.9, 104.5 |
| Probes | | 27.5, 25.9, 25.8 | 16.9, 18.5, 16.7 |
| Decoding | | 38.8, 42.1, 41.5 | 35.5, 35.9, 35.4 |
| Fills | | 21.4, 18.5, 17.7 | 19.4, 21.1, 19.0 |
| Writers | | 183.6, 159.0, 153.1 | 122.3, 137.3, 121.6 |

The first version [has always collapsed on this processor](first-version.md), so we did not run it through the faults.

## Its faults

`tramline-faults.yaml`, with 0.5 and 7dd62748 in turn. The host was quiet, with waits of 2 to 18 s a run.

| | Release 0.5 | 0.6 |
| --- | --- | --- |
| The file's limits | Failed those on the p99 in all | Met in all |
| `lost_s`: a primary's crash | 0.48, 0.26, 0.16 | 0.009, 0.033, 0.017 |
| As long a time with no fault | 0.63, 0.41, 0.24 | 0.010, 0.001, 0.003 |
| The shards that did not crash | 0.48, 0.26, 0.15 | 0.009, 0.028, 0.014 |
| Streams 5 s behind | 2.99, 2.83, 2.63 | 2.65, 2.47, 2.51 |
| A node's death | 0.13, 0.07, 0.015 | 0.018, 0.012, 0.001 |
| The whole run's p99, ms | 14.8, 12.2, 10.8 | 7.0, 5.5, 5.6 |
| CPU s: nodes | 205, 196, 185 | 204, 187, 189 |
| Probes | 58.7, 56.2, 55.9 | 43.4, 41.3, 42.0 |
| Writers | 365, 353, 332 | 269, 247, 245 |

Under both releases the other shards lose about as much as the one that crashed. So that figure is mostly the machine's tail, and not the failover's. Late streams miss their target of 2.5 by 0.01, and [lag-policy](lag-policy.md) has the attempts.

[The picture](../docs/faults.svg) is of 0.6's third run, the median by total loss. `compare timeline` drew it from each second's worst shard.

## Watches

`watches.yaml --shards 4 --nodes 3 --copies all --apps 8` at 7dd62748, in the main job's rounds, so the first two had a busy host.

| | Runs |
| --- | --- |
| Violations | 0, **20**, 0 |
| Cores a node | 0.60, 0.54, 0.53 |
| Wake-ups: p50; p99; p99.9, ms | 14.3, 11.0, 10.6; 44.5, 25.7, 24.2; 395, 285, 230 |
| Watchers that were not current after the death | Up to 100,712, from 0.85 to 1.5 s after it; none; none |
| The death's `lost_s`, for reads | 0.40, 0.001, 0.000 |
| Stalls of the watchers' process: in all; the longest, s | 6.6, 7.6, 2.5; 0.26, 0.47, 0.20 |

The 20 were watchers that had heard nothing 2 s after a write. The five examples are within 0.3 s of each other, 14 s before the warm-up's end, with no fault. The bench noted stalls of 1.04 to 1.14 s in each one's wait, during which some thread always ran.
That fits [the open bug](bugs/late-watchers.md), but we did not trace it.

## Other workloads

These are of d043d1c0, with the flags that the manual or each file gives. All eighteen runs met their files' limits. Cells list the runs in order.

| `tramline.yaml --local --apps 12 --cache-mb 512 --breakdown` | Runs |
| --- | --- |
| Absorbed, % | 99.01, 99.02, 99.02 |
| p50; p99, ms | 0.205, 0.194, 0.202; 2.72, 2.26, 2.45 |
| p99 of a hit, from its call; of an own write; of a bare round trip | 0.031, 0.027, 0.034; 5.66, 5.09, 5.28; 0.80, 0.67, 0.69 |
| p99 of the generator's own lateness | 2.24, 1.54, 1.78 |
| CPU s of the nodes; of clients and bench | 84.9, 74.6, 77.9; 184.5, 169.4, 175.9 |

| Workload | Figure | Runs |
| --- | --- | --- |
| `tramline-restart.yaml` | The orderly restart: `lost_s`; seconds refused | 1.25, 1.18, 1.17; 0.11, 0.04, 0.04 |
| | The kill: `lost_s`; seconds refused beyond the outage of 1 s | 2.73, 2.61, 2.88; 0.58, 0.54, 0.64 |
| | The applications' restart: `lost_s` | 0.0006, 0.0001, 0.0001 |
| `tramline-large.yaml` | Absorbed, %; p99, ms; keys refused | 99.23, 99.23, 99.22; 4.1, 4.1, 5.2; 0 |
| | `lost_s` of a node's death; of a new node; of a new column | 0.003, 0.002, 0.010; 0.000, 0.001, 0.003; 0.032, 0.047, 0.121 |
| `tramline-zone.yaml` | `lost_s` of the killed zone; of the frozen one | 0.006, 0.004, 0.005; 0.004, 0.008, 0.006 |
| | Refused, in a million; p99, ms | 0, 0.4, 0; 2.4, 2.2, 2.5 |
| `receipts.yaml` | Snapshots; in one round, % | 60,238, 60,247, 60,234; 99.84, 99.88, 99.86 |
| | p50 of a snapshot; of a multi-get, ms | 0.43, 0.45, 0.47; 0.42, 0.43, 0.46 |
| | Multi-gets torn, of 60,000 | 57, 93, 101 |
| `receipts-hot.yaml` | Snapshots; in one round, % | 30,232, 30,253, 30,234; 97.57, 97.18, 97.25 |
| | p50 of a snapshot; of a multi-get, ms | 0.43, 0.48, 0.43; 0.41, 0.46, 0.42 |
| | Multi-gets torn, of 29,700 | 733, 778, 761 |

The next six sections are of b76e2b2a. In their first round the machine's processors waited for the host for 590 s in all, and in the others for under 40.

## The main job in tmpfs

`TMPDIR=/dev/shm freshet bench --breakdown`, on `tramline.yaml` with 15 s measured. Release 0.5 was given the bench's patch for that flag (539ad957), and ran in turn. Its first run failed the file's p50 of 1 ms, with 1.02.

| ms | Release 0.5 | 0.6 |
| --- | --- | --- |
| A hit: p50; p99 | 0.74, 0.64, 0.73; 2.85, 2.14, 2.32 | 0.55, 0.55, 0.57; 2.16, 1.81, 1.69 |
| A miss's p50 | 2.56, 2.10, 2.37 | 2.10, 2.14, 2.22 |
| An own write's p50 | 2.38, 2.11, 2.34 | 2.14, 2.10, 2.18 |
| A bare round trip: p50; p99 | 0.13, 0.11, 0.11; 1.22, 0.74, 0.89 | 0.12, 0.11, 0.12; 0.82, 0.71, 0.63 |
| All reads' p99 | 3.89, 2.93, 3.44 | 3.15, 2.70, 2.74 |

## A ticket

`go test ./internal/postgres/setup -run '^$' -bench 'Ticket$' -benchtime 8s`. A write with no token took 393, 397 and 392 µs, and these are multiples of that.

| A ticket | With a key | With two | `Session.Write` | A token after the commit | An uncached table |
| --- | --- | --- | --- | --- | --- |
| 1.145, 1.154, 1.175 | 1.217, 1.177, 1.201 | 1.227, 1.233, 1.245 | 1.541, 1.520, 1.555 | 3.36, 3.40, 3.37 | 0.854, 0.855, 0.855 |

## Forty applications

The manual has the command. Each system served 400,000 reads a second, and met the file's limits. A library's cores are the applications' less those of `null`, or of `null-blocking`, in the same round.

| Cores | Servers | Applications | Probes, decoding and fills | Writers' backends | p99, ms |
| --- | --- | --- | --- | --- | --- |
| `null` | | 6.37, 5.76, 5.63 | | 1.35, 1.21, 1.25 | 1.5, 1.2, 1.2 |
| `null-blocking` | | 9.43, 8.84, 8.07 | | 1.40, 1.34, 1.24 | 2.2, 1.4, 1.3 |
| `freshet` | 2.41, 2.60, 2.61 | 8.37, 8.92, 8.72 | 0.86, 0.95, 0.85 | 2.45, 2.35, 2.30 | 8.0, 3.9, 3.5 |
| `freshet-local` | 0.75, 0.72, 0.62 | 7.31, 7.21, 6.39 | 0.91, 0.87, 0.82 | 2.37, 2.35, 2.14 | 2.3, 1.7, 1.5 |
| `valkey-local` | 1.89, 1.87, 1.85 | 11.32, 11.66, 11.55 | 0.31, 0.31, 0.30 | 1.41, 1.36, 1.27 | 6.7, 5.3, 4.5 |
| `valkey-local-blocking` | 1.73, 1.76, 1.75 | 12.68, 13.28, 13.38 | 0.30, 0.31, 0.30 | 1.38, 1.38, 1.30 | 14.5, 12.0, 8.1 |

| Reads for each core, over Valkey's | Sockets | Local reads |
| --- | --- | --- |
| Over its blocking client, which was the better in each round | 1.13, 1.08, 1.24 | 2.95, 2.86, 5.12 |
| That, with probes, decoding and fills | 1.00, 0.97, 1.12 | 2.03, 2.14, 3.35 |
| That, with triggers and tickets too | 0.83, 0.85, 0.98 | 1.47, 1.60, 2.40 |
| Over its client with callbacks | 1.55, 1.35, 1.36 | 4.05, 3.58, 5.63 |
| That, with nothing subtracted | 1.23, 1.17, 1.18 | 1.64, 1.71, 1.91 |

The manual had 1.25 and 3.6, of b93a416, which did not run in turn with these. **So no gain is shown, and a loss is not ruled out.** The local library's cost is a difference of about one core between two figures of six or seven, which drift by as much.

## Hits alone

`make compare-hits HITSFLAGS='--peers valkey --batches 10,32 --protocols get,frames'` ran once. Cells are the medians and ranges of its five turns.

| | Valkey | Freshet, `GET` | Freshet, frames | Floor |
| --- | --- | --- | --- | --- |
| Saturated, CPU µs a hit, in batches of 10 | 2.01 (1.91 to 2.27) | 1.41 (1.39 to 1.47) | 1.47 (1.41 to 1.52) | 1.12 (1.05 to 1.18) |
| In batches of 32 | 1.22 (1.20 to 1.38) | 0.70 (0.66 to 0.71) | 0.70 (0.63 to 0.73) | 0.44 (0.44 to 0.47) |
| At 125,000 a second: CPU µs a hit | 2.90 (2.76 to 3.05) | 2.96 (2.83 to 3.08) | 3.04 (2.87 to 3.31) | 1.67 (1.64 to 1.93) |
| Its p99, µs | 392 (208 to 443) | 232 (171 to 426) | 292 (161 to 520) | 254 (206 to 393) |
| On four cores, and Freshet beside its feed: p50, µs | 84 (76 to 90) | 119 (112 to 127) | | 60 (54 to 62) |
| Its p99, µs | 472 (457 to 507) | 1,660 (1,322 to 2,187) | | 353 (298 to 556) |
| A lone read's p50, µs | 136 (115 to 160) | 118 (112 to 127) | | 113 (84 to 147) |

This is the first figure of the p99 beside the feed from an idle machine, and **it is 3.5 times Valkey's, where release 0.5 had 4.2.** With no feed the node's p99 is below Valkey's, so the tail comes with the feed.
We did not find what those hits wait for. In [the tenfold rig](hit-tail.md) it was a core.

## Ten times the load

`tenfold -cores 8 -threads 4 -partners`, with 4 s measured in each stage. The hollow nodes took 18 cores in the last two.

| Stage | Cores | Oldest horizon, ms | Hits' p99, ms | Reads refused |
| --- | --- | --- | --- | --- |
| `idle` | 0.68, 0.61, 0.43 | 390, 362, 387 | | |
| `changes` | 2.01, 2.12, 1.92 | 338, 443, 457 | | |
| `misses` | 6.21, 6.08, 5.46 | 673, 703, 754 | 3.5, 3.0, 7.5 | 0 |
| `reads` | 7.71, 7.43, 7.52 | 1,294, 981, 918 | 90, 34, 45 | 583, 0, 1 |

By the stages' differences, a change took 3.1, 3.5 and 3.4 µs, a fill received 65, 61 and 55, and a read 1.6, 1.3 and 2.1. **So the misses take half of the node**, and the million reads a fifth, though a full node's differences understate the last stage.

The stage `saving` ran for 21 s, with [the flags of the restart](full-restart.md). Hits' p99 was 3.22, 3.41 and 3.41 ms during a save, 3.39, 3.22 and 3.10 just after, and 3.52, 3.52 and 3.22 just before. A save took 0.19 cores.

## Restarts, short memory and slow machines

These are the loads of [quick-joining](quick-joining.md), [slow-nodes](slow-nodes.md) and [logins](logins.md), from scripts that are not in the repository. Five ran at a time, each on three to eight cores of its own.

| | Runs |
| --- | --- |
| Six nodes killed, with no saved rows: seconds refused | 1.72, 1.61, 1.66 |
| Stopped, with saved rows | 0.00, 0.00, 0.01 |
| 1 MB for each node and 9,000 active rows, in the second 15 s: seconds refused | 0.00, 0.00, 0.00 |
| A keeper that runs a tenth of the time: the worst shard's `lost_s` | 0.01, 0.01, 0.01 |
| Sixteen shards on a stalled server: seconds refused; failed writes; those with no nodes | 3.6, 3.1, 2.9; 18, 18, 18; 5, 6, 9 |

**Two scripts gave no figure, three times each.** We allowed the one with 10,000 partitions 150 s, and it needs about that long to make its tables. The one with a distant replica exited with an error, whose text we did not keep.
Each then ran once on a machine with a load near 100. The first refused nothing, and lost 0.34 s to late reads. The second lost 0.14 s in 12, after 0.06 in 5 s with no fault.

## Not timed again

These left the manual, since they are of earlier code. † marks runs beside other heavy work. [figures-before-look-ups](figures-before-look-ups.md) and [larger-fleet](larger-fleet.md) have more.

| | Commit | Figure |
| --- | --- | --- |
| `tramline-lookups.yaml --apps 12 --cache-mb 512`, one run | 46d68e3 | 97.7% absorbed, of a target of 97; warm in 70 s; p50 0.88 ms, p99 4.7 |
| A hit on a list, over one on a row of its size † | | 1.00 to 1.02 |
| Forty applications with blocking local reads, over Valkey | b93a416 | 3.5 (3.2 to 4.0) |
| Twenty mostly idle nodes, over Valkey | cd22271 | 0.94, and 0.82 †, which [misses 1.2](idle-nodes.md) |
| Three reads in a row: the p50 over that of rueidis; with local reads, over its own cache's | cd22271 | 1.9 (1.4 to 2.4), which misses 1; 0.78 |
| PostgreSQL's cores for an idle shard; with a lone `url` † | f559558 | 0.06; 0.05 |
| A fill of one key through PgBouncer, over a direct one † | | About 10 |
| A login and first write; without Freshet † | | 15 ms; 6 ms |
| `lost_s` with local reads: a primary's crash; late streams; a node's death | c7cfb89 | 0.008; 2.37; 0.001 |
| A node's death at 70% of capacity | 786677e, 42fbe6d | 0.013 (0.003 to 0.137) |
| With asynchronous replicas: a zone is killed; frozen, beyond the shard that awaits its promotion | 89a6869 | 0.11 to 0.13; 1.06, which misses 0.3 |
| With those, a replica is lost; the primary crashes, and is replaced after 3 s | bb82305 | 0.059; 1.45 |

With `--async`, `tramline-zone.yaml` failed its limit on refusals. The frozen primary wakes with commits that its successor lacks, so its shard is refused for the 5 s until it is rewound.

`scripts/with-peers go -C baseline test ./calls -bench . -benchtime 0.2s -cpu 2` † gave CPU microseconds for a key, the client's and then the server's:

| Row | 100 B | 1 KB | 64 KB |
| --- | --- | --- | --- |
| Local `Get`; in a session | 0.4; 1.4 | 1.0; 1.9 | 16; 17 |
| `Get` over a socket | 3.6 + 2.8 | 4.8 + 2.8 | 34 + 28 |
| `GetMany` of 16 over a socket | 0.8 + 0.6 | 1.5 + 0.9 | 28 + 36 |
| rueidis's `GET` from a node | 7.4 + 5.3 | 8.4 + 6.3 | 44 + 30 |
| The same from Valkey | 7.7 + 5.0 | 9.2 + 5.5 | 43 + 23 |
| `Decode`; `json.Unmarshal` | 0.8; 1.9 | 1.4; 10 | 21; 462 |
