# Where the stream comes from, and when a commit is released

The patches, workloads and scripts are under `experiments/` in commit 2fe3823, and apply to 57cfe53. Its README says how to name their output directory, `DIR` below. Runs had
4 shards, 4 nodes and PostgreSQL 18, at scale 0.1 (12,500 reads and 250 writes a second) unless stated. The variants took
turns on 32 shared cores at a load average of 24 to 141, so trust counts over times. A cell lists every run.

## Replicas or the primary

**Problem.** A stream uses a temporary slot, which ends with its server, and a new slot starts at the present.
A node that cannot show that it missed nothing must drop the shard's entries, and refill them under the origin limit.

**Options.** Each keeper reads a different replica (today), or both read the primary (`primary-stream`).
Shard 1's primary is killed and replaced after 3 s. Shard 2 has a switchover. 28 s are measured.

| | Replicas | Primary |
| --- | --- | --- |
| Absorbed, all shards | 98.60, 98.61, 98.61% | 94.40, 94.39, 94.33% |
| **Crash:** nodes that dropped the shard's entries | 0, 0, 0 | 4, 4, 4 |
| Reads refused | 0, 0, 0 | 3,643, 3,601, 3,658 |
| Origin reads on the shard | 1,258, 1,217, 1,240 | 5,768, 5,734, 5,780 |
| `recovery_s`, from the old primary's return | 0, 0, 0 | 9, 9, 9 |
| `lost_s` | 0.010, 0.042, 0.002 | 1.91, 1.92, 2.68 |
| `others_lost_s` | 0.003, 0.051, 0.001 | 0.50, 0.52, 1.25 |
| **Switchover:** nodes that dropped the shard's entries | 0, 0, 0 | 4, 4, 4 |
| Reads refused | 0, 0, 0 | 2,537, 2,589, 2,714 |
| Origin reads on the shard | 1,214, 1,233, 1,215 | 5,280, 5,281, 5,255 |
| `recovery_s` | 0, 0, 0 | 14, 14, 14 |
| `lost_s` | 0.002, 0.030, 0.003 | 1.48, 1.50, 2.24 |
| `others_lost_s` | 0.001, 0.022, 0.001 | 0.26, 0.27, 1.00 |

No run had a violation. The faults overlap, so each one's `others_lost_s` includes the other's shard. Over the
whole run the two untouched shards lost 0.005, 0.079 and 0.001 s with replicas, and 0.008, 0.023 and 0.741 s with the primary.

```sh
experiments/build today primary-stream
experiments/run failover VARIANT ROUND; experiments/summarize failover
```

**Choice.** Replicas, at first; it is now [one of each](two-streams.md). Their streams outlive the primary and their own promotion, so neither fault shows in the counts.
On the primary, even a planned switchover empties the shard. The price is PostgreSQL 16 or newer, and a nudge to the
primary whenever a replica creates a slot.

**Not built.** Permanent slots on the primary, synchronized to the replicas. They could close the gap, but they
outlive a dead tier and retain WAL.

## Vetting

**Problem.** The stream carries no timeline, no sign that its source was promoted, and no catalog change. So a keeper
releases a commit only after a probe of the source has *vetted* it.

**Wrong guess.** The first design released commits as they came, and kept a separate "checked" position. It was dropped
before it ever ran, when this history was found:

1. The source replica is promoted. Its stream carries on, with no sign of that.
2. It streams a commit that no other member has yet, and the keeper releases it.
3. A strict read returns that commit, which another failover can still erase.

That design has no measurements. To price vetting, `unvetted` releases a replica's commits at once and adds no
safeguard, which is the least that any eager design could cost. It breaks a promise in 22 of 500 seeds of the
simulator's random faults (13 read-your-writes, 8 answers that were never durable, 1 staleness), where today's code breaks none.

| For one shard, no faults | Vetted | Unvetted |
| --- | --- | --- |
| **62 writes/s** (scale 0.1): probes a second | 109, 113, 116 | 60, 60, 60 |
| CPU of the probes' backends, all three members, % of a core | 5.8, 6.4, 6.6 | 3.5, 4.2, 4.4 |
| Median read of one's own write, ms | 2.5, 1.7, 1.1 | 0.6, 0.2, 0.2 |
| **156 writes/s** (scale 0.25): probes a second | 164, 170, 173 | 61, 61, 61 |
| CPU of the probes' backends | 9.2, 8.9, 9.6 | 4.4, 4.7, 4.8 |
| Median read of one's own write, ms | 2.3, 1.9, 1.6 | 0.8, 1.1, 0.9 |

```sh
experiments/build today unvetted
experiments/run steady VARIANT ROUND [0.25]; experiments/summarize steady
go -C DIR/tree/VARIANT test ./internal/lab/sim -run 'TestRandomFaults$' -seeds 500
```

**Choice.** Vet. It costs 0.7 to 0.9 probes for each commit at these rates, 2 to 5% of a core for each shard, and about
1 ms on a read that follows its own write. Commits that no read waits for share one probe in 4 ms, so the count should
level off; the full rate of 625 writes a second was not measured.

**Wrong guess.** A probe was expected to cost little more than its catalog query, 143 µs in a tight loop
([schema.md](schema.md)). Here a whole probe took 0.5 to 0.8 ms of its backend's time, on a busy machine. Two keepers'
regular probes alone take about 4% of a core for each shard.

## What a member must allow for

These are the reasons behind [the requirements](../docs/postgresql.md#requirements), and their rarer costs.

- A keeper uses two WAL senders, and at most four, and one or two temporary slots. A shard has four keepers at times, and one more slot names its cluster.
- Before 16.10 and 17.6, logical decoding can lose changes after DDL, or exhaust the server's memory. Release 18 needs generated columns published, hence the set-up after an upgrade to it.
- Give each replica its member's `name` as `application_name`. Otherwise it serves no fills or streams after a failover while the old primary is down, and may serve none in a cascade.
- `timer`: Cancels an overdue creation of a slot, on a replica of PostgreSQL 16. Ends a frozen node's fills, if those come by a Unix socket, or on 16 by a pooler. For that it runs 100 empty transactions a second, in statements of 1 s that a log of slow queries shows. It outlasts a frozen node by about 13 s.
- With no slot to copy, the shard's reads go to the database meanwhile, within the origin limit, and [some can be refused](../docs/known-issues.md). If write transactions always overlap, that can last ten times their length.
- A large transaction is streamed while it runs, so it does not hold up other commits for long. Its first 4 MB of rows replace the cached ones. Later rows, and those written in a savepoint, are only removed from the cache.
  At ten million keys, or sooner if several are open, the table's cached rows are all dropped.
