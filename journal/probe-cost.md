# What probes cost PostgreSQL

## The problem
At 127bfb3 a shard's probes took more CPU time than its decoding and fills together. The aims were 0.25 of that under `tramline.yaml`, and 0.2 for all sessions on an idle shard. **Both are missed.**

All figures are from five cores of a busy virtual machine, with PostgreSQL 18. Load is `tramline.yaml` at scale 0.4, on one shard and three nodes, for 15 s.

| ms of CPU a second, three runs | 127bfb3 | Now | Ratio of medians |
| --- | --- | --- | --- |
| Probes under load, in turn | 187, 193, 153 | 73, 73, 73 | 0.39 |
| An idle shard of three, side by side | 103, 105, 112 | 57, 59, 61 | 0.56 |
| Its probes; its dials | 75; 28 | 25; 32 | 0.33; unchanged code |
| An idle lone `url`, side by side | 71, 73, 74 | 48, 54, 55 | 0.74 |
| Its probes; its dials | 25; 46 | 11; 41 | 0.46; 0.89 |

## One probe
A probe's backend has slept since the last, so its caches are cold, and the cost is the amount of code that it touches. Each statement alone, about 70 ms after the last, in µs:

| Statement | Before | Leaner form |
| --- | --- | --- |
| An empty query; `IDENTIFY_SYSTEM` | 124; 121 | |
| A prepared `SELECT 1`; three of them | 181; 195 | |
| Positions: no settings, and no arithmetic | 248 | 175 |
| Snapshot: worked out in Go | 225 | 181 |
| Sign: arrays of ids, with no function or aggregate | 405 | 267 to 279 |
| Standbys: only the senders' pids | 735 | 203 |
| Confirmations: prepared, and no JSON | 451 | 266 |
| The try for the other keeper's lock: prepared | 216 | 179 |

We had guessed that the number of statements mattered. A further one costs 7 µs, so the order of the readings stays as it was.

So most probes are now a *glance* (`probe/glance.go`). It reads the positions, and for everything else one value that changes with it. On any change, the same probe reads everything.
An idle replica skips the sign too. An idle primary cannot, since it shows a commit after logging it. The look at the slots is prepared as well.
By itself this took idle probes from 71 to 24 ms a second.

Two things are seen later, with the fingerprint that is taken every 5 s or more: a base backup that begins over a second after its connection, and a new right to call one of the set-up's functions.

## Their number
The other replica is no longer probed when the stream's own makes a commit secure. In an earlier trial that alone gave 0.74. Our one run of the glance without it was spoilt by other load.

About 210 probes a second are left, warm-up included: 60 regular, 52 for commits that wait for a tick, 30 for reads that wait, and 57 in rounds that a fill or a poll asks for. Nearly all are glances.
At 181 µs for any SQL at all, that number has a floor of 0.2.

| The probes' backends under load, by `perf` | Share |
| --- | --- |
| Running plans, of which the sign's and the senders' subqueries are 15 | 24% |
| Setting plans up | 22% |
| The rest of simple queries: parsing, portals, transactions, output | 32% |
| Waiting and reading; sending | 9%; 7% |
| `IDENTIFY_SYSTEM` | 4% |

A WAL sender takes only simple queries, so the largest part stays. These were considered and not built:

- Fewer regular probes. They date the proofs by which nodes change keeper, renew the budget locks, and notice a promotion.
- Fewer ticks. A commit takes 28 ms to show at p99, of the 30 allowed.
- An open cursor, to keep the plans set up. It would hold a snapshot.

A marked member that answers was probed every 0.5 s under `acks: primary`. If it was admitted by hand, reads could so be 2.4 s stale, and one was seen at 2.2 s. It now gets the regular probes, eight more a second from each keeper.

## Dials
They are now most of an idle shard's cost, and most of a dial is the server's new process.

| A dial | ms | Why not |
| --- | --- | --- |
| As it is | 9.1 | |
| Without the session's settings | 8.3 | A role's defaults could then fail it, for a gain of 9% |
| With no query | 7.1 | It does not tell which server answered |
| A physical replication login | 6.3 | Nor does this, and `pg_hba.conf` may refuse it |

So only fewer dials help. A lone member's keeper that no node follows now dials every 0.8 s, which is safe because a proof is never dated more than 0.6 s after a dial.
Side by side with the commit before, that took dials from 49 to 37 ms a second. Two of three later runs gained only half as much, and we did not find out why.

Not built:

- Keepers that take turns, by the member's clock. It would halve the dials, and each keeper would follow a moved address later.
- No dial while both ends see the same addresses, and the name resolves as before. A balancer that passes packets through looks the same, and moves only new connections.

## Waits
| | Before | Now |
| --- | --- | --- |
| Own write's p99 in ms, against 127bfb3 | 6.0, 7.9, 5.5 | 4.6, 5.4, 5.7 |
| Nodes' CPU seconds in those runs | 7.6, 7.7, 6.3 | 7.2, 7.2, 7.3 |
| A commit shows, p99 in ms: one run, against the tree before this work | 29.1 | 28.5 |
| `lost_s` for late replay, against that tree | 0.029, 0.056, 0.049 | 0.027, 0.049, 0.032 |
| For a lost replica | 0.022, 0.030, 0.022 | 0.048, 0.053, 0.029 |
| For a crash | 0.032, 0.051, 0.022 | 0.041, 0.081, 0.016 |

The lost replica is worse in all three pairs. The machine's own delays are as large, so that is unsettled. If it is real, suspect the other replica's position, which can now be 100 ms old when the stream's dies.

## A second look, for release 0.6
Probes still took about as much as fills. The aim was half of release 0.5's, and 0.6 of the median time of a miss and of a read of an own write.
The load is one shard of `tramline.yaml` at its full rates, with four nodes and the data in memory. **The machine was shared, with a load of 50 to 190 on 32 cores.** So counts are more to be trusted than times.

We logged the reason for each probe, and the backend's CPU time for each script.

| Probes a second, in three runs | |
| --- | --- |
| Regular, from both keepers to all three members | 59 |
| For commits that no read waits for | 70 to 73 |
| For reads of own writes | 55 to 98 |
| In rounds that such reads asked for | 81 to 219 |

A replica's glance cost 330 µs, and 430 after 100 ms of sleep. A primary's cost 600 to 680. Fingerprints, slots, bids and full readings together took a sixth.

We had guessed that misses caused the rounds. They came from `View.ByPrimary`: one fill or feed from the primary had each own write ask for a round, for two seconds.

| Change, each on top of the last | Probes' CPU in 10 s, one run |
| --- | --- |
| None | 1.16 s |
| A replica's feed ends that doubt, once it has passed the primary's positions | 0.99 |
| One probe a tick. After a read had hurried the stream, the next commits got a probe of their own, though no node was fed before the tick. A probe from the last 6 ms now serves for the tick too. | 0.82 |
| A flat sign, and no second reading of a replica's positions | 0.69 |

A fifth run in that series, with nothing further that costs a probe but the dropped change below, gave 0.95 as the machine's load rose. **When the store is slow, reads hedge to the primary's keeper, and each then costs a round.**
One such run had 477 probes a second. That has [since been cut](reads-that-wait.md#probes-on-a-slow-store).

| Probes' CPU in 10 s, three runs in turn | Runs | Median over 0.5's |
| --- | --- | --- |
| Release 0.5 | 1.88, 1.52, 1.50 | 1 |
| With tickets, before these changes | 1.09, 1.02, 2.39 | 0.72 |
| After them | 1.06, 0.80, 1.54 | 0.70 |

The third round was the most disturbed, and the first two gave 0.56 and 0.53. **So the half is not shown.** An own write's median was 2.4, 2.3 and 1.7 ms under 0.5, and 1.6, 1.2 and 2.5 now.

| A replica's statements, 5 ms apart | µs |
| --- | --- |
| `SELECT 1`; with `IDENTIFY_SYSTEM` | 125; 149 |
| The old sign; its tables in one `UNION ALL` inside one array; with no array | 252; 208; 178 |
| The old glance; without `IDENTIFY_SYSTEM`; without the second positions | 368; 338; 325 |
| Positions, a flat sign without the publication's tables, and `IDENTIFY_SYSTEM` | about 270 |

So the earlier finding that a further statement costs 7 µs holds only for `SELECT 1`. What stays is a probe for nearly every own write, at 150 µs or more.
The tickets' notes and snapshots add no statement.

The simulator does not catch a node that ends the doubt at *any* replica's feed, in a history made for it or in the short run of all others. Where there are replicas, a keeper's own checks seem to cover that doubt already. A unit test has the rule instead.

### Round trips
Under a quorum a miss already took two: to the guard, and from there to a replica. Without one it took a third, a round of probes to show that the replica had not followed another server.

| Option | Verdict |
| --- | --- |
| Send that round with the fill | Not built. Under load the probes often show less log than the fill saw, and prove nothing of the rest. |
| **Let the fill show it** | Chosen. A fill already reads the pid of the replica's receiver. If the primary has shown that connection as its own, the log is that primary's. Without the check of the pid, 100 seeds give 198 needless alarms in place of none (`any-receiver`). Replicas without names still wait for the round. |
| **Read the record in place of a distant replica** | Chosen, while a read waits for a proof and the replica is 5 ms further than both etcd and the primary. The rule of the proof is unchanged. |
| Probe the source as an own write's poll arrives, before the stream has brought it | Built, and dropped (44c98001). It saves only the reading of the stream, and wastes a probe whenever replay is late. No gain showed through the noise. A pending ticket still does this, since only that probe can show that its commit is missing. |

| One replica 80 ms away, asynchronous, medians in ms of one run each | 0.5 | Now |
| --- | --- | --- |
| A miss; with no fault | 148; 3 | 1; 1 |
| A strict read; with no fault | 127; 3 | 10; 7 |
| An own write; with no fault | 2; 2 | 7; 2 |
| The shard's lost seconds | 0.27 | 0.10 |

The target for that last figure was 0.05, which is what the same runs lost with no fault. Own writes, and strict reads with no fault, were slower in this pair, which a quiet machine has yet to confirm or refute.

**Under a quorum, the target of 0.6 for misses and own writes is not shown.** Their medians ranged from 1.1 to 3.4 ms with the machine's load, whatever the build. Each is two round trips, and an own write can lose one only if commits are validated before a read asks.
That takes a probe for each commit, 625 a second in place of about 100.
