# Moves that check themselves

Freshet moves no rows. An operator copies a bucket's rows to another shard, calls `freshet.release` on the old shard and `freshet.take`
on the new one. At c2c423e the only thing that passed between the two was a small number, and the nodes believed whichever shard had the
higher one. One slip gave wrong rows under a green status:

| Slip | Result then |
| --- | --- |
| A take with no release | The bucket's rows read as absent. |
| The same take again, on the old shard | Stale rows, for one's own writes too |
| A take with no copy | Absent rows |
| A write to the old shard after the move, or a token from the wrong shard | A token that protected nothing: 493 of 500 own-write reads were stale. |
| `routing` is not how the application spreads its rows | Absent rows |

The shards cannot talk to each other, so whatever proves a step must pass through the operator's hands.

## The receipt

| Option | Verdict |
| --- | --- |
| Check that the new shard has not restarted since the copy began (as before) | Says nothing of a copy that was never made, or of the old shard failing over. Refuses a good copy after any restart. |
| Three steps: the new shard describes its copy, the old one compares and releases, the new one takes | Fails before any outage. But every script must change. |
| The release names the new shard | Stops a second shard from taking the same receipt. Every script must change, and two owners can still come from a restore. |
| **The release returns a digest of the rows, in the `bigint` that it returned anyway** | Chosen. A script that passes one result to the other call is checked with no change. |

The number has the epoch, 10 bits for the release and its buckets, and 32 for the rows. A wrong copy passes once in four billion times.
This guards against slips, not against the mover, who may write to the ownership table anyway.

Comparing rows made two older rules needless. It does not matter why a copy differs, so a restore of the new shard, a failover of
the old one and a bug in the copying all end in the same error.

**The price is a scan** of each cached table on each shard, while writes to the buckets are stopped. A bucket's rows cannot be found by an
index, and PostgreSQL 16 has none of the five common hashes, so those are written in PL/pgSQL. `TestSQLSpellsAndRoutesAsTheNodesDo` compares them with the
nodes'. This is `go test -bench Checks ./internal/postgres/setup`: one run with no parallel workers, on PostgreSQL 18 and 32 shared
cores at a load of 36. It reads 100,000 rows of 600 bytes, of which a tenth move.

| Routing | For each row of the table |
| --- | --- |
| Modulo | 1.1 µs |
| The hash of `PARTITION BY HASH` | 1.9 µs |
| `crc32` | 8.5 µs |
| `xxhash64` | 19 µs |

So 10 million rows take from 11 s to 3 minutes of one core. Reads of the buckets wait for the take's scan. To run that earlier
[proved unsound](bugs/early-scan.md). For larger tables, `freshet.check_rows = off` gives up the comparison. Use that only when a scan would stop writes for too long.

**Wrong guess.** The first version read the rows and then marked the buckets as released. But a writer can fence itself by locking the bucket's
ownership row, as the audit's do, and go on until the release. Its last writes would have been missing from the digest for good. The release now
marks first.

## Columns that are not cached

A copy may differ in those by design, or because [a failover lost a write](bugs/uncached-column-in-a-move.md). The rows cannot say which, so the take must know whether there was a failover.

| Option | Verdict |
| --- | --- |
| Always compare them (2d6ce89, c880e7b) | Left buckets with no owner, with no fault and no way on. |
| Make the drain wait for the replicas | Keeps the close. But the new shard can lose the copy's end, and a mover's place in the old shard's changes can come to mean something else. |
| Record the beginning at a mover's first write | Needs no new step. But the old shard sees only reads, and left-over rows are older than any such record. |
| The mover passes each shard's timeline back | Keeps no state. But a mover that passes none must be trusted always, or never. |
| Record the beginning on both shards, and compare them only after an interruption | Format 4. One receipt carried two digests, of 24 and 17 bits, and a copy that missed a write to such a column passed: see [weak-receipt](bugs/weak-receipt.md). |
| **Always compare them, unless the mover asks for a receipt without them** | Chosen. Each kind of receipt has all 32 bits. The take's error names the setting, and a repeated release gives the other receipt with no scan, so no bucket stays without an owner. Only that receipt needs the record of the beginning. |

The records are in an unlogged table, since a new logged one would stop subscribers of all tables.

## Tokens

`freshet.token` now works out each key's bucket, and refuses one that the shard does not own. That leaves a window. A write can commit
after the release has taken its snapshot and before the release commits, which with a scan may be minutes.

| Option | Verdict |
| --- | --- |
| Two calls, the first of which closes the buckets to tokens | Plain, but a script that calls once under a quorum breaks. |
| An advisory lock for each bucket | A large move overflows the lock table, and a token in an idle transaction blocks the release. |
| Read the `xmax` of the ownership row, which shows an uncommitted update | A writer's `FOR SHARE` looks the same. |
| **Read the `xmax` of a row that only a release touches** | Chosen. It takes no lock, and works at any isolation level. |

The function looks up the table's primary key at each call. Recording it at the set-up would be faster, and wrong after a migration.
The fastest of 2,000 round trips with one key rose from 33 µs to 122 to 138 µs, in three alternating rounds on the same busy machine.
A token for the whole shard costs what it did. A connection's first call took 15 ms, against 5.

Timed part by part, the key's catalog lookup was 50 µs of that, the ownership check 20 and the routing 9. So a key that is a plain number, under
modulo routing, now takes a short cut: one query confirms the routing and that the bucket is owned, and nothing is looked up in the catalog.
The short cut can only accept. Whatever it does not confirm goes the long way, so a migration cannot make it refuse a right key or pass a wrong bucket.
If the table's key is in fact no number, the token names a misspelled key, which nodes take for the whole shard.

| Fastest of 4,000 round trips, µs, in three alternating rounds on a busy machine | | | |
| --- | --- | --- | --- |
| `SELECT $1` | 24 | 26 | 27 |
| c2c423e's function, which checks no bucket | 52 | 50 | 51 |
| The long way | 163 | 197 | 141 |
| The short cut | 101 | 118 | 103 |

## Splitting a lone shard

A store that began as one shard has one bucket, and needs more before it can have a second shard. That used to mean stopping every node, because a node
refuses a shard whose count of buckets differs from its file's.

| Option | Verdict |
| --- | --- |
| Give a lone shard hundreds of buckets by default | Its owner has not yet chosen a routing, and our guess would bind the later shards. |
| Let nodes hold two routings during any split | Every entry, token and claim would have to say which one it means. |
| **Let nodes take the new routing first, and ignore it while the shard has one bucket** | Chosen. One bucket has every key under any routing, so there is never a doubt about an owner. The set-up then splits it in one transaction. |

The split changes the catalog, so the shard's entries are dropped, as after an `ALTER TABLE`. One thing did not follow: a want carried its key's bucket from
the node that missed. A want from before the split could be filled after it, and the row stored under bucket 0, where a move of its real bucket would not drop it.
The keeper now takes the bucket from the catalog that it plans the fill with. A store of several buckets must still stop its nodes to split them.

## Two owners
The nodes used to believe the higher epoch. Now a bucket is served only if exactly one shard says that it owns it. A node that hears of a take before the
release waits for the release, which is usually already known. But if the old shard fails in that instant, the bucket waits for it too.
We considered telling the two cases apart by whether the old shard has been heard since. That serves wrong rows until it has been.

## When a claim is not believed

A bucket is served by the one shard that says it owns it, except in these cases:

| Case | The refusal ends |
| --- | --- |
| The bucket has been released since that claim, as when the shard was restored to before a move, or a failover undid a release | When you finish the move, or `seize` the bucket with a higher epoch |
| The shard that last owned it has not been heard since the node started, and was not seen to release it | When that shard answers |
| No owner is remembered, some shard has not been heard, and the claimant has taken the bucket, restarted or failed over since its first set-up, or still has set-up format 2 | When every shard has answered once |
| The claimant has restarted, failed over or been restored while no node followed it, and some shard has not been heard since | When every shard has answered |
| A shard that has been silent for 2 s claimed it too, when it was last heard | When you `seize` the bucket with a higher epoch, and call `freshet.confirm()` |

The third case meets a lone node that starts while a shard is down, and a new cluster. The fourth meets a cluster after a power cut, if a shard stays down. It also meets a shard that is restored, or is out of touch for 2 s across a restart or failover, while another is down.
In each case `freshet status` prints a call of `freshet.seize` and `freshet.confirm` that ends the refusal at once.
Run it only if that shard has the buckets' latest rows. `freshet.confirm()` is your word for all the shard's buckets, until its primary restarts, or the database is replaced, renamed or given other grants.

## Rows on the wrong shard
This is the first design, which [confined-rows.md](confined-rows.md) replaces.

| Option | Verdict |
| --- | --- |
| Ask every shard before calling a row absent | Multiplies origin reads by the number of shards. |
| Sample each table's keys from time to time | Reads outside the origin limit, and takes locks. |
| Refuse absences once a shard streams a row of a bucket that it never owned | The copy for a move does just that, for hours, and so does a table that is kept on every shard. |
| The same, unless the mover has announced the copy | Every script must change. |
| **Ask the owner for that row, and refuse absences only if it lacks it** | Chosen. A copy is on the owner too. It costs at most a read a second. |
| **Read every key at the set-up** | Chosen as well. It covers the rows that were there first. |

What remains: rows that arrive while no node runs are found only by `freshet doctor`, or when
another such row is streamed: see [K5](bugs/K5.md). And a copy that brings a deleted row very late looks misplaced until the next row is copied: see [TH7](bugs/TH7.md).

## Changes of the configuration

To remove a shard or a member is now put to the servers first, by the node that makes the change. It asks them directly, since a node that
is starting has heard from no keeper. A server that does not answer within a second does not stand in the way of its own removal.

## Restoring a table from before a move

Such a backup has rows that the shard no longer owns.

- To restore only some tables from before a move, set `PGOPTIONS='-c freshet.mover=on'`, or the moved rows fail the load. Then delete those [as after the move](../docs/resharding.md), and run the set-up.
- A partition is attached before its rows are loaded, so restore one with `pg_restore --clean --table`, which leaves it detached. Delete its moved rows [with `freshet.owns_row`](../docs/resharding.md#jobs-during-a-move), and attach it. With no event triggers, run `SELECT freshet.note_restore()` first and `SELECT freshet.publish()` last.

## Rare cases for operators

These add to [the manual](../docs/resharding.md).

- A mover uses `SET LOCAL`, since a plain `SET` would stay on a pooled connection.
- On a shard with replicas, one call of `release` releases, and a later one gives the receipt once they all have that.
- `freshet.check_uncached = off` needs a new call of `release`, also if you have a receipt already.
- Migrations of cached tables wait for `release` and `take`. Both calls fail with 55000 while a table is missing or lacks its key.
- If a shard is removed before the nodes have seen it with no bucket, sessions can be told that their writes there were lost.
- A restored shard forgets its moves, and one that is down cannot object. So the nodes also remember each bucket's latest claims. They refuse its reads if two shards claim it, if it has been released since the claim,
  or if a silent shard may have taken it. That last case arises if one shard is down while a new cluster or a lone node starts, or while another shard restarts unseen or is restored, as after a power cut.
- Shards keep each bucket's last 16 receipts. A session that wrote to a copy restored to before a move gets `LOST`, since no receipt leads from there to the owner.
