# housekeeping: A deposed primary's `ANALYZE` passes for a write

## Found by
A run of `tramline-zone.yaml` with `--async`, which [failed its limit on refusals](../zones.md). That run's transaction was not identified. A test on real servers gets such a refusal from autovacuum alone.

## How it shows
1. An asynchronous primary freezes. A replica is promoted, admitted and written to.
2. The old primary wakes, and nobody writes to it. Reads go on, also through its checkpoint.
3. Autovacuum analyzes a table there. The shard is refused, with "it has shown writes on another history".

The record keeps that, so the refusal lasts until the server is a replica or marked out, or `freshet promoted` is run. No answer is wrong.

## Cause
A keeper learns of a deposed primary's commits from its snapshot (`noteWritesApart` and `noteCommits`). That changes whenever a transaction with an id ends.
`ANALYZE` takes one to write its statistics, and so does a write that is rolled back.

## Options
A commit to a cached table must stop reads, so a rule has to prove that a transaction made none. These were weighed:

| Evidence | What is wrong with it |
| --- | --- |
| The tables' counts of changed rows | A session reports them some time after its commit. |
| Autovacuum's ids in `pg_stat_activity` | It needs `pg_read_all_stats`, and misses an `ANALYZE` that fits between two probes. |
| One id excused for each rise of `autoanalyze_count` | The count and the commit are not one step, so a probe between them would excuse another transaction. |
| `pg_xact_status` of each id that ended | Sound, but it excuses only rollbacks. |
| Excusing transactions that were open at the freeze | Their commits are acknowledged writes like any other. |
| Decoding the old primary's log | Sound for what follows the slot's start. It needs a further stream, on a history that was given up, and proofs that wait for it. |

## Fix
After each probe of a deposed primary whose log has grown, the node reads its physical log past the fork (`scout/audit.go`). That needs no slot.
A commit is harmless if its transaction changed no row but the planner's statistics. The log must also show that all of that transaction was read: a record of the running transactions, or a shutdown's checkpoint, must precede its id.
Otherwise the audit starts further back, up to 64 MB. Any doubt or failure leaves the old rule in force.

The first version counted the truncation of a file as a write. Autovacuum does that after a rollback, with a transaction id.

## Cost
It needs the `replication` line that scouts need. Without it, the refusal is as before. Proofs wait for the audit, for at most 1 s.

## Test
`TestADeposedPrimaryStopsReadsByAWriteAndNotByItsHousekeeping` was expected to fail for the `ANALYZE`. `TestAnAuditTellsWritesFromHousekeeping` has writes that begin before the fork.
`TestWithoutScoutsADeposedPrimarysHousekeepingStopsNoRead` is expected to fail.
