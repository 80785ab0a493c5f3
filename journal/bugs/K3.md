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

The primary now counts the probes itself. Each regular probe scans the catalog `pg_ts_template`, and reads the server's statistic of such scans. That lives in the machine's memory and goes back with it,
and an application's writes do not make it up. A keeper that finds it lower, with no reset since, starts the shard over. Its own probes could hide the drop from the other keeper,
so nodes pass the count of rollbacks on, and follow no keeper that has a lower one. To read a piece of the physical log again was not chosen: that needs scouts, and WAL that is still there.

That still left stale rows in three cases, and the first two were reproduced on a real server. A rollback breaks every stream, so the entries outlive it only if a scout bridges the gap.
The rule is now that they do so only if the tally would have shown a rollback in that gap:

| Case | What closes it |
| --- | --- |
| Both keepers were away or replaced | Nodes keep the tally of their last feed. Keepers report the first tally of each connection, and a node counts a rollback if that is both later and lower. |
| `track_counts` is off, or the statistics were reset in the gap | No keeper bridges that gap. Nothing is dropped while a stream lasts. |
| Another shard's probes make up the count | The catalog is the database's own again. [UC2](UC2.md) had moved to a shared one, since a reset looked like a rollback. Now a fall counts only across a new connection. |

**Still open:**

- Rows can stay stale if the tally has no fall to show. Other probes of the same database may have made it up before the node hears of it: those of another cluster, or of keepers that connected while the node was paused or cut off.
  Or no keeper had probed the primary since the snapshot, or one of its processes has crashed since the rollback, which discards the statistics.
- A session gets no `LOST` once the log has grown back to its token.

A second reader (a model) checked both. The second has no fix:

1. Session S adds 1 to a row, and gets its token. The machine is rolled back. Another session adds 1 to that row. S must get `LOST`.
2. The machine is rolled back, and only then does S add 1 to the row. S must not.

Both writes start from the same memory, so the log and the token can be the same bytes. The machine's state is all that `freshet.token` can read. Randomness from outside it would tell the tokens apart,
but not which one the surviving log has, unless the database keeps a record of each. For `track_commit_timestamp`, see [K4](K4.md).

**The stale rows have no such proof.** The node has applied commits that the surviving log lacks, and that can be seen.
These were considered, and not built:

| Option | Why not |
| --- | --- |
| A node keeps the position and time of its last commit, and a scout must find that record | It misses rows that came by a fill, from a commit before the stream began or ahead of it. On a quiet table the record may be long gone, and a healthy shard would lose its entries. |
| Keepers keep reading the physical log, and nodes keep a checksum of its end | It would be whole, if fills waited for it too. It needs a scout at all times, and the right to read every database's log. |
| Only a keeper that probed before the gap may bridge it | The loss of both keepers would empty the shard. |
| The server's clock orders two tallies, rather than the node's | A clock that is set back would pass for a rollback. |

## Cost
A restart with no such replica empties the shard. A probe runs one more small statement, at most 20 times a second. Each report carries two tallies.
A shard that loses both streams also loses its entries if `track_counts` is off, or its database's statistics are reset meanwhile.

## Test
The simulator fails with the flaw `continuity`. `TestATokenPastTheEndOfItsOwnRunIsLost`. `TestARollbackThatNoProbeSawDropsTheEntries` and `TestAKeeperThatHasMissedARollbackIsNotFollowed` fail without the tally.
`TestRowsDoNotOutliveARollbackThatNoProbeSaw` imitates a rollback on a real server, by pinning its start time. Without its rule, the case of `track_counts` got a stale row in 4 runs of 5, and that of a reset in 2 of 5. The spot checks can mend the row first.
`TestRowsDoNotOutliveARollbackAndTheirKeepers` got one in 3 of 3. `TestANodeFindsARollbackThatANewKeeperCannot`, `TestATallySaysWhenItCouldHideARollback` and `TestTheProbesOfAnotherShardOnTheServerDoNotMakeUpTheTally` fail without their rules too.
No real virtual machine was rolled back. Expected to fail: `TestRowsDoNotOutliveARollbackWhoseTallyOthersHaveMadeUp` and `TestATokenFromBeforeARollbackOfARunningPrimaryIsNotServed`.
