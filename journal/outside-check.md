# Checking release 0.6 from outside

**Problem.** The simulator and the bench were written with the code, and share its reading of the promises. Tickets, saved rows, snapshots, watches and the upgrade from 0.5 had been checked by nobody else.
So an independent tester (a model) listed the promises from the brief and the manual, recorded what clients sent and got under faults, and judged each record. Its checker is not in this repository.

## Method

Two shards of up to three PostgreSQL members, etcd and one to six unchanged nodes run as processes, behind a firewall that drops, resets or loses packets.
Each write changes some riders' trips at random, and returns their whole state and the version that it replaced. From that follow the exact bytes of 16 keys a rider, and, at the end, which versions the database discarded.
Every answer must equal one commit's bytes, and that commit must be one that the promises allow. Origin reads are counted by `pg_stat_statements`.

- **Clients:** Go over sockets and from shared memory, go-redis and rueidis with the manual's settings, raw RESP, the binary protocol, and 0.5's Go client in upgrades.
- **Tokens:** tickets from the Go client, from `RETURNING`, from a savepoint and with parameters, and `freshet.token`. Some tickets are shown again alone, up to 25 s later.
- **Faults:** nodes, members and etcd are killed, paused, cut off and restarted. There are failovers, twin promotions, undone failovers, restores, moves, lost zones and migrations.
- **Disks:** at each start a node gets its own `data_dir`, an old copy, an empty one, a damaged one or another node's. All nodes also stop or die at once, and return after a failover or a restore with rows from the discarded log.

## Promises

The rules from 0.5 still apply: the 2 s bound, sessions, strict reads, look-ups, `LOST`, the origin limit and recovery. These are new, each with what made it fail:

| Rule | Broken on purpose by |
| --- | --- |
| A ticket gives its write. It gets `LOST` if its commit is gone, and not otherwise. | The flaws `status-alone` (60 of 96 lost tickets) and `reach-alone` (1 of 166); spoiled records |
| A snapshot fits one position of each shard. | `span-start` (287 of 4,687); plain multi-gets judged as snapshots (83) |
| A causal read has each transaction that its session made or saw, and the shard's earlier ones. | `causal-keys` (3); sessions' plain reads judged as causal (12) |
| A watcher has each write within 2 s or is told, never goes back, and is current again after the faults. | `watch-round` (103); spoiled records |
| No `data_dir` causes a wrong answer, and nodes that stop in order load their rows. | `saved-changed` (over 3,000); a run without scouts |
| A background flood at twice the limit leaves other misses served. | The same flood, not marked as one |
| An upgrade refuses no read of a client that follows the cluster, and 0.5's client takes every token. | Running the set-up and switching tickets on first |

Two flaws that were tried went unnoticed, in one run each: `proof-resolves` and `saved-landmark`. Only the simulator speaks for those rules.

**Not covered:** the Node.js and Python packages, `rollout`, the HTTP middleware, `ShardOf`, Patroni, PgBouncer, TLS, prepared transactions with tickets, and the rise of `copies: auto` after five minutes.
An answer that fits several versions gets the benefit of the doubt. A Go watch may be 50 ms late, plus the recorder's own stalls. `LOST` is not judged for a token with no ticket after a crash that no node saw, which is [a known issue](bugs/U302.md), nor a ticket while a failover is being undone or after its bucket was seized.

## Results

At c72a0a13, on 32 cores with a load average of 85 to 223. Outside the two plain upgrades, the load floods the origin limit for a quarter of the time, so refusals are expected.

| Run | Reads answered | Refused | Writes | Of those, lost by the database | Faults or steps | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Nodes, members, etcd, moves and disks | 389,237 | 57,242 | 13,671 | 908 | 60 | 0 |
| Twin promotions, undone failovers and restores | 449,826 | 44,573 | 15,020 | 1,088 | 28 | 0 |
| All nodes at once, across restores and failovers | 380,979 | 83,597 | 16,355 | 167 | 21 | 0 |
| `copies: auto` with too little memory | 348,778 | 40,321 | 11,400 | 30 | 31 | 0 |
| Lost zones, six nodes | 447,199 | 43,254 | 13,417 | 42 | 38 | 0 |
| The upgrade from 0.5, all seven steps | 491,355 | 363 | 15,338 | 0 | 11 | 0 |
| The upgrade, and back to 0.5 | 489,892 | 393 | 16,830 | 0 | 16 | 0 |
| The upgrade among faults | 476,125 | 18,291 | 18,196 | 13 | 41 | 0 |

Those include 63,252 snapshots, 35,986 rows of watches and 54,683 tickets shown alone. In the two plain upgrades, none of 687,000 reads was refused to a client that follows the cluster.

Twenty-one earlier runs of that day's commits had no wrong answer either, but five broke rules on availability, at load averages of 150 to 200.
Two plain upgrades refused 429 and 7,317 reads, and in the others at most 20 reads were refused after the faults had ended, and at most 20 overran their time-out.
In the first upgrade the refusals began after the last step, as writes that do not touch Freshet also fell by 40%. Linux shares processors among sessions, and each PostgreSQL backend is one, while the nodes and the recorder shared a single one with all other work.
The runs above give each its own. The checker is otherwise the same, though the commit is later. That points to starvation, but does not prove it.

### On the release
The same runs were made again at f080c4c6, after the last change to the product, at a load average of 32 to 81. **None had a violation,** and both builds with a planted flaw were caught.

| Run | Reads answered | Refused | Writes | Of those, lost by the database | Faults or steps |
| --- | --- | --- | --- | --- | --- |
| Nodes, members, etcd, moves and disks | 470,804 | 41,005 | 15,583 | 40 | 53 |
| Twin promotions, undone failovers and restores | 453,459 | 60,697 | 14,993 | 1,393 | 40 |
| All nodes at once | 450,145 | 100,991 | 19,228 | 286 | 18 |
| Too little memory | 393,462 | 32,129 | 12,453 | 0 | 30 |
| Lost zones | 389,173 | 42,986 | 12,427 | 184 | 42 |
| The upgrade | 518,871 | 404 | 16,155 | 0 | 11 |
| The upgrade, and back | 540,569 | 335 | 18,156 | 0 | 16 |
| The upgrade among faults | 469,834 | 33,058 | 16,601 | 327 | 36 |

In the plain upgrades, again only clients that keep to one node were refused.
[The packages' record](node-package.md) was repeated too: 534,141 reads, 54,954 writes and 114,370 watch updates through 34 faults had no violation, and the control with no wrapper had 1,376.

## Findings

- **Each orderly stop logged an error.** That is [fixed](bugs/noisy-stop.md).
- **A watch through rueidis held up every other read.** The library shares one connection, and a watch's call waits for up to 0.5 s. A plain read's median went from 1.4 to 165 ms. `Blocking()` gives the call a connection of its own.
- **Only clients that keep to one node are refused in an upgrade.** They meet a closed port, or a node that has started and is in no map yet. go-redis, rueidis and both Go clients go elsewhere.

## Wrong guesses

Six alarms were the checker's own. It took a ticket's prefix for no shard's, let a ticket lower another floor, and did not expect `LOST` within a multi-get that began with no token.
It dated a watch's event by its arrival and not its lease, blamed a write on the earlier of a member's two failovers, and took an absent row for one discarded history's when it fitted two. Those rules were corrected.
