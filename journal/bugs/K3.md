# K3: A restore or a rollback can go unseen (partly open)

## Found by
The manual listed it as an exception.

## How it showed
By reasoning and in the simulator: entries of the discarded log stayed if too little was lost for a probe to show it.

## Cause
A restart was taken to continue the log unless positions showed otherwise.

## Fix
Entries outlive a restart only if a replica ran through it with all that the node had applied. That closes every restore which restarts PostgreSQL.

A machine that is rolled back with its memory keeps its run's name. A token past the end of its own run's log now gets `LOST`.

A rollback that no probe saw still breaks the primary's connections. For a while the shard started over if the primary was silent for a second, had other log than before, and had lost every connection to a replica.
Ordinary faults look the same, so that rule was taken out again ([TS3](TS3.md)).

The primary now counts the probes itself. Each regular probe scans the catalog `pg_parameter_acl` (at first `pg_ts_template`: see [UC2](UC2.md)), and reads the server's statistic of such scans. That lives in the machine's memory and goes back with it,
and an application's writes do not make it up. A keeper that finds it lower, with no reset since, starts the shard over. Its own probes could hide the drop from the other keeper,
so nodes pass the count of rollbacks on, and follow no keeper that has a lower one. To read a piece of the physical log again was not chosen: that needs scouts, and WAL that is still there.

**Still open:**

- Rows can stay stale if no keeper probed the primary both between the snapshot and the rollback, and after it. The same goes if `track_counts` is off, or that catalog's own statistics are reset before the first probe after it. The probes of another shard on the same server can make up the count too.
- A session gets no `LOST` once the log has grown back to its token.

A second reader (a model) checked both. The second has no fix:

1. Session S adds 1 to a row, and gets its token. The machine is rolled back. Another session adds 1 to that row. S must get `LOST`.
2. The machine is rolled back, and only then does S add 1 to the row. S must not.

Both writes start from the same memory, so the log and the token can be the same bytes. The machine's state is all that `freshet.token` can read. Randomness from outside it would tell the tokens apart,
but not which one the surviving log has, unless the database keeps a record of each. For `track_commit_timestamp`, see [K4](K4.md).

**The stale rows have no such proof.** The node has applied commits that the surviving log lacks, and that can be seen. A rollback breaks every stream, so the entries outlive it only if the gap is bridged.
A node could keep the position, transaction id and time of the last commit that it applied, and a bridge count only once the scout has found that record, or else the entries go. That needs no tally, and so no keeper's memory.
It changes the node protocol and the scouts, and was not built.

## Cost
A restart with no such replica empties the shard. A probe runs one more small statement, at most 20 times a second. The node protocol has two more fields.

## Test
The simulator fails with the flaw `continuity`. `TestATokenPastTheEndOfItsOwnRunIsLost`. `TestARollbackThatNoProbeSawDropsTheEntries` and `TestAKeeperThatHasMissedARollbackIsNotFollowed` fail without the tally.
`TestRowsDoNotOutliveARollbackThatNoProbeSaw` imitates a rollback on a real server, by pinning its start time. Without the tally it got a stale row in one run of two, since that also takes a scout that succeeds.
No real virtual machine was rolled back. Expected to fail: `TestATokenFromBeforeARollbackOfARunningPrimaryIsNotServed`.
