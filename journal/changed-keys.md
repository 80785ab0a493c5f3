# Doubting only the keys that changed

**Problem.** Whenever the stream could not list a commit's keys, the whole shard was emptied, and took 12 s of its origin limit to refill.
An ordinary week did that often: a backfill of 200,000 rows, one update beside a 5 MB column that was not even cached, a new partition, a
new column, a new cached table, or both streams breaking for a second. [plain-transactions](plain-transactions.md) made the unit a table.
This page is about making it a key.

A commit now has up to three parts: a list of changes, a *filter* of further keys, and tables of which any row may have changed. Streams
and scouts build it with the same code, in memory that a node's streams share.

## Huge transactions

| Option | For a million keys | Verdict |
| --- | --- | --- |
| A longer list | About 76 MB in the keeper's log, which has 48 MB for all shards, and as much to each node | No |
| Packed keys, fed in pieces | 10 to 40 MB, and a million removals under the shard's lock. Pieces need a numbering of their own, since they share a position. | Not built |
| **A Bloom filter** | 4 MB, which claimed 410 of a million other keys | Chosen |

The first two sizes are computed. A filter cannot be applied key by key, so a node treats it as a floor for the keys that it claims, from the moment it
arrives. A sweep then scans the memory, half a millisecond at a time, and removes those entries. After that hits no longer look at the filter.
The same check serves a scout's findings, where a million keys would otherwise go into a map.

A message too long to hold used to be cut at 8 MB, and the key could lie beyond. It is now read as it arrives, and loses its long values instead.

## Gaps

A new slot starts at the present. To name what changed before that, a scout has to start before the oldest transaction that was open at the node's
position, and only the lost slots knew where that was. So probes read a slot's restart position each second, and the *nodes* remember it, because
both keepers may be what was lost. The scout starts while the new stream is still connecting, and its keys go in front of the keeper's log.
Nodes then need no new way to be fed.

| Other option | Why not |
| --- | --- |
| A lasting slot, so that the stream itself could resume | It outlives a dead node, and fills the store's disk. |
| The node drops its entries at once, and takes them back if a scout succeeds | Floors would have to fall again. Waiting up to 3 s is simpler, and a scout that is refused says so within milliseconds. |

For this, scouts learned to read a primary, to cross a promotion, and to pass a record that a crash cut short. Nothing holds the log of a gap,
so it depends on `wal_keep_size`, or on there being no checkpoint meanwhile.

**A record cut short.** A primary flushes whole pages, so it often dies with part of a record on its replicas. A proof then names a position that no replay or stream
can reach, and all reads were refused until the promotion. A scout reads that far, and sees that no record ends there, so the proof holds for the last whole one.
If the two replicas hold different parts and the scout's has less, the old limit stands.

**What a scout cannot read.** It used to end, and so did each next one, at the same commit. Now it names the table. An exclusive lock alone no longer
counts: a file or a replica identity cannot change without a write to `pg_class` or `pg_index`, which `SET DEFAULT` and `LOCK TABLE` do not make.
A new scout's backlog had a limit of 200,000 keys, and now becomes one commit of any size. The keeper must then believe no position inside it. Without that
rule the simulator failed at seed 11.

**Wrong guesses.** We expected a quick scout to be enough. But the pause between attempts at a stream doubled to 6.4 s during an outage, so it now stays
at 0.2 s while nodes have entries to save. And a new keeper takes every table for newly published, which would have dropped it right after the gap was closed,
or at each restart beside a long writer. Nodes now tell it where the old writers were found to have ended.

## Added columns

| Option | Verdict |
| --- | --- |
| Append the column at each hit | Every hit pays, for ever, and so does each reader of a node's memory. |
| Rewrite every row in a sweep | Hot rows miss until the sweep reaches them, and all rows grow at once. |
| **Drop the entries, and bring each back at its first read** | Chosen. Hits know nothing of it, and rows that nobody reads cost nothing. |

The value is PostgreSQL's own for rows that lack the column, never the default, which may have changed since. If partitions disagree, the table refills.
A row is patched only once the feed has reached the change. Before that it may be a version that was replaced before the column came.

## A locked table

Each fill of a locked table held a connection for 250 ms, and each retry took a permit, so the misses of other tables were refused. A fill now waits 5 ms
for a lock, and the keeper sends that member one fill of the table at a time, ever less often.

## What it gains

Each shard had Tramline's load. First, five runs on a quiet machine of 32 cores, beside one of the earlier design. Four shards took these faults at the same time,
and a fifth took the transaction. Even unharmed shards then had late reads for about 10 s, so these runs say nothing useful about `lost_s`.

| Fault | Reads refused before | Now | Origin reads before; now |
| --- | --- | --- | --- |
| `ADD COLUMN` | 14.0% | 0 | Up 9.7%; no rise |
| The same, with every replica 5 s behind | 41.1% | 0 | Up 2.2%; no rise |
| Both streams lost for 1 s | 13.6% | 0 | Up 8.2%; no rise |
| Both streams lost for 6 s | 22.6% | 4.7 to 4.9% | Up 8.5%; up 1.8 to 2.3% |
| One transaction of a million rows | 2.9%, in a separate run | 0 | Up 4.2%; no rise |

In one of those five, and in the earlier design's run, the million rows held up the store's own writes, and the bench failed for that. Its `lost_s` was 0.36, 0.54, 0.56, 0.89 and 1.53.

Then five runs of `freshet bench workloads/faults/changes.yaml --shards 2 --nodes 3 --scale 1`, on a machine whose load average is given, since it decides the figures:

| `lost_s`, at a load of | 30 | 45 | 87 | 104 | 112 |
| --- | --- | --- | --- | --- | --- |
| `ADD COLUMN` | 0.002 | 0.11 | 0.38 | 1.25 | 0.72 |
| The same, during late replay | 0.05 | 0.04 | 0.19 | 1.07 | 1.45 |
| Both streams lost for 1 s | 0.004 | 0.11 | 0.44 | 1.43 | 0.82 |
| Both streams lost for 6 s | 1.62 | 1.74 | 1.82 | 5.03 | 5.06 |

Of the 6 s cut's loss, about 0.5 s came after the log could be read again, in the two quietest runs. The target is 0.3. The new stream and the scout take 0.2 s. We
guess that the rest is changed keys waiting for permits, which the outage has just used up. On a quiet machine it was 0.11 s.

That guess mattered for a cut of 30 s, after which the most read keys have nearly all changed. They had been refilled all through the outage, but the backlog came as one commit at
its end, which outdated them again. Keeping commits apart had once been tried and dropped, because it changes no count of refusals: those happen during the cut.
The commits of the last 8 MB of log now stay apart, unless a table changes among them. With `faults/gaps.yaml`, the loss after the log could be read again was 0.29 s before (one run, at scale 0.2),
and is 0.17 and 0.18 s at scale 1. It now ends within 0.4 s, which is the time that a new stream and the scout take, and no longer after 1.5 s.
