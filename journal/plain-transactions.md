# Which streamed values can be believed?

**Problem.** The tier stored whatever value the stream carried. On PostgreSQL 18, with default settings, that served these rows, to strict reads too:

| History | Served |
| --- | --- |
| A large transaction rolls back a savepoint, which the server had spilled to disk before streaming it | The rolled-back values: the server sends no word of the rollback |
| A write is open while its enum label is renamed | The old label |
| A write is open while its partition's detach is pending | A row that the table no longer has |
| Two columns swap names, a row is written, and they swap back | The value of a column that is not even cached |
| A partition is created, loaded and dropped between two probes | Its rows, for good |
| A write is open while its table is published | The row from before, since the change is never sent |

The decoder had a list of suspicious cases, and a second connection on which it checked the catalog for them. Each review found another case.

## The rule

A value is stored only if its transaction is *plain*. Any other change invalidates its key, which costs one fill.

| Not plain | Who decides |
| --- | --- |
| A change by a subtransaction that is streamed in progress | The decoder |
| A change to a relation that the catalog lacks, or one published under its parent's name | The decoder |
| A transaction whose id is below the next id at the first sight of the present fingerprint | The keeper |
| A commit that was decoded under another fingerprint, or is still in the keeper's log when that changes | The keeper |

This is sound because the fingerprint hashes the `xmin` of every catalog row that matters, so no DDL leaves it as it was. A transaction that got its id
after a fingerprint was seen, and whose commit a probe passed under the same fingerprint, ran under that catalog from start to end.

| Other option | Why not |
| --- | --- |
| Reopen the stream after DDL, since a new slot waits for open writers | It waits for all of them, so one long report costs the shard its stream. |
| Distrust a transaction in which the server describes a relation anew | This was our first plan. It misses a swap of names that is undone two transactions later, since only the first write after the swap is described. It also distrusts a write after every `ANALYZE`. |
| Keep the second connection, and check after each description | It can be refused, for a full server or a changed password, and then each update emptied the shard. Probes already take the fingerprint. |

So the stream reads no catalog at all. The keeper hands it one, and each commit says which it was decoded under. The rule is then
part of a state machine, where the simulator reaches it.

## Keys

Invalidating needs the right keys, also for a transaction that is not plain.

- A key is read by the *position* of its columns, which no rename changes. If names or the replica identity disagree, the commit names the table instead.
- A relation that is not known may be a new partition, so it invalidates the keys that it would have in each partitioned table.
- A commit decoded under a version of its table that has since been outdated names the table.
- When a table is published, its open writers' changes are not sent at all. Until they have ended, each piece of feed names the table, so its entries
  live only on their own fill's horizon. A primary lists those writers in `pg_locks`, and other transactions are not waited for. A replica cannot, and waits for all.
  Nothing says when a table was published, so a new keeper takes every table for new. Making its slot has waited for the same writers, so that costs nothing.

## What a change costs

The fingerprint now moves on a `GRANT`, so it can no longer decide what is dropped. Each table has a version for that. One hash would not do, because
a new partition or label is harmless and a lost one is not, and a node may skip versions. So those are a set, and the old set must be part of the new.

That opened a hole, which we found by reasoning before any test did. A fill on a replica that is ahead can read a row with a new label, or from a new partition.
The label is then renamed, or the partition dropped, before a probe has seen it, and the change looks harmless. So a fill fails on a label or a
`tableoid` that its lease does not list.

The random test then found a wrong answer that reasoning had missed, once in 390 histories. A fill from a replica goes to its waiters at once, and
a composite's field names come from the lease, not from the server. Straight after `RENAME ATTRIBUTE`, 134 of 960 token and strict reads had the old names.
A fill now checks the fields' `xmin` before and after its lookups.

## Checks

The simulator's store has open writers, DDL that does not wait for them, undone DDL, and a decoder whose catalog is out of date. With one rule switched off,
random faults broke a promise at these seeds: the rule of plain transactions at 16, the wait for writers at 20, and the outdated version at 35.
But the simulator trusts its own model of PostgreSQL, so `TestRandomHistories...` in `test/e2e` runs random DDL on real servers, and compares every key.

## What is left

- `money` is refused where the database's locale does not have two decimals, or a role has another locale. A session's own [leaves no trace](caveats.md#every-assumption-that-stays).
