# K3: A restore or a rollback can go unseen (a token's `LOST` is open)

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

## The tally, since removed

The primary was then made to count the probes itself. Each regular probe scans the catalog `pg_ts_template`, and reads the server's statistic of such scans. That lives in the machine's memory and goes back with it,
and an application's writes do not make it up. A keeper that finds it lower, with no reset since, starts the shard over. Its own probes could hide the drop from the other keeper,
so nodes pass the count of rollbacks on, and follow no keeper that has a lower one. To read a piece of the physical log again was not chosen: that needs scouts, and WAL that is still there.

That still left stale rows in three cases, and the first two were reproduced on a real server. A rollback breaks every stream, so the entries outlive it only if a scout bridges the gap.
The rule became that they do so only if the tally would have shown a rollback in that gap:

| Case | What closes it |
| --- | --- |
| Both keepers were away or replaced | Nodes keep the tally of their last feed. Keepers report the first tally of each connection, and a node counts a rollback if that is both later and lower. |
| `track_counts` is off, or the statistics were reset in the gap | No keeper bridges that gap. Nothing is dropped while a stream lasts. |
| Another shard's probes make up the count | The catalog is the database's own again. [UC2](UC2.md) had moved to a shared one, since a reset looked like a rollback. Now a fall counts only across a new connection. |

Rows still stayed stale if the tally had no fall to show: other probes had made it up, no keeper had probed since the snapshot, or a crash had discarded the statistics.
Nor does a rollback break every stream. A replica that lacked the lost log follows the new one, and its stream goes on.

## Landmarks

A *landmark* is the last commit or checkpoint at or before a position, named by its place and its time. The time matters: after a switch of files, both logs of the test have records of the same sizes at the same places.
Each commit of the stream is a landmark at no cost. On a quiet shard a keeper *surveys* the end of the physical log for one. Each piece of feed carries the latest.

A *lapse* begins when a node hears of a keeper's new connection to the primary, has not heard of the primary for a second, or turns to a stream with another last commit. Until its feed has caught up with the primary, it then follows only:

- a stream that had reached its position before the lapse, or
- one whose keeper finds its landmark, with no change to a cached row from there to its position.

Another stamp in that place counts as a rollback, so keepers and nodes start over. With no finding the node drops its entries. Fills from beyond its position have no landmark, and are dropped by their own bounds.

| Option | Why not |
| --- | --- |
| Entries outlive a gap only if a replica ran through it | Replicas that are rolled back with the primary seem to have run through. A lone primary would lose its entries with every gap. |
| Only if a keeper's connection did | The loss of both keepers would empty the shard, and a cut between the tier and the store all of them. A million rows take 17 minutes to refill at 1,000 a second. |
| The last streamed commit alone | A quiet table has none, or one whose file is gone. |
| A random message in the log | Freshet does not write to the store. |
| A checksum of all the physical log | It needs a scout at all times. |

Three first guesses were wrong:

- A new keeper's first connection began no lapse, since to replace every keeper seemed to take over a second. The simulator did it faster, and got a stale row in 2 seeds of 1,500.
- A scout that ran ahead of a trusted stream was believed. But if only the primary is rolled back, the replicas are stuck, and that scout reads the other log.
  It now starts only if the stream has got as far as the primary was when the keeper connected, or the primary was promoted beyond it.
- Such a replica still answered fills, which were stored once the feed had passed them on the new log, in 1 seed of 4,000. No fill is stored now from before the primary's first position after a lapse.

Three ways to a stale row were first left as too narrow. Scripts then gave a stale row for each, so they were closed:

| History | Rule now | Test |
| --- | --- | --- |
| The rollback is over within a second, and a lagging replica's stream brings the new log first | At each change of stream, both must agree on the last commit before the joint. | `TestARollbackThatIsOverWithinASecondLeavesNoStaleRow` |
| Such a stream passes a fill of the lost log before the lapse begins | A lapse drops fills back to what had been applied when the primary last answered. | `TestAFillAheadOfTheFeedDoesNotOutliveAQuickRollback` |
| A scout runs ahead on a second replica, which has the new log | A scout is believed only if its keeper's stream is, or the landmark is found. | `TestAScoutAheadDoesNotHideARollback` |
| A fill of the lost log arrives after a stalled feed has passed it ([found later](../many-seeds.md)) | The first word of the primary drops fills back to where the feed had stalled. | `TestAFillFromBeforeARollbackArrivesAfterTheFeedHasPassedIt` |

The first two replace two bounds of time. To join streams only at the very position that was applied was tried first. Pieces often overlap, so up to 3.5% of commits were sent twice on a slow network.
Each commit of the feed now carries its stamp instead. The rules are not proved.
A stuck replica is not named as such until a node has missed its landmark. A spot check that reads it meanwhile reports a mismatch.

## A promotion that is seen late

A keeper that reached only the old primary started over when it saw the new one. Once the record names a successor, the old primary's answers stop counting.
A second later, the successor's last log could have come from a restore. Under load, that failed `TestAnotherNodeStandsInForKeepersThatLoseTheStore`.

But a promoted server receives nothing. So that second is now measured up to when the record named it with its history. An operator's order has no history, and counts only with the promotion's own date.

| Rule | Seeds of `TestRowsOutliveAFailoverThatIsAnnouncedLongBeforeItIsSeen` that drop the row, of 400 |
| --- | --- |
| Before | 115 |
| Tried: trust the log that the old primary saw the replica confirm. A standby of the same name could confirm for it. | 34 |
| Date the log by the naming | 0 |

If the old primary had been silent for a second by then, the entries still go. `TestRowsOutliveAFailoverWhileNoMemberIsInReach` is expected to fail.

## Still open

[Writers are told](rolled-back-token.md) of a rollback that a node saw, at the price of needless alarms. A second reader (a model) checked that no rule is exact:

1. Session S adds 1 to a row, and gets its token. The machine is rolled back. Another session adds 1 to that row. S must get `LOST`.
2. The machine is rolled back, and only then does S add 1 to the row. S must not.

Both writes start from the same memory, so the log and the token can be the same bytes. The machine's state is all that `freshet.token` can read. Randomness from outside it would tell the tokens apart,
but not which one the surviving log has, unless the database keeps a record of each. For `track_commit_timestamp`, see [K4](K4.md).

## Cost
A restart with no such replica empties the shard. A probe runs one statement less than with the tally. A survey takes a connection when a stream starts, and then at most every 2 s, while only uncached tables are written.

A lapse, which each new keeper also causes, drops the entries from beyond what had been applied at the primary's last answer, if a fill is among them. Old rows are [backdated](../lapses.md), and so stay. A lagging replica's are not stored until it has replayed up to the lapse.
If no stream had reached the node's position, it also costs all entries in these cases, which kept them before:

- A failover discarded the landmark's own commit.
- Physical replication is refused, and the next stream has not carried the landmark's commit.
- A survey fails: the one that looks for the landmark or, on a quiet shard, all before the lapse.
- The new stream starts from a copied slot between the landmark and the node's position, and the scout has had to sum up its backlog.

The simulator compared 522ec82, which had the tally, with these rules: ten ordinary faults, `quorum` and `async`, with and without scouts, with cached and only uncached writes, 30 seeds each.
The share of untouched entries that were kept fell by at most 7 points, or two seeds, in 79 of the 80 cases, and rose as much in others. Refused misses showed no trend.
The exception: an `async` primary restarts, scouts are refused and only uncached tables are written. That fell from 93% to 16%, for [another reason](../lapses.md), since fixed.

## Test
The simulator fails with the flaw `continuity`. `TestATokenPastTheEndOfItsOwnRunIsLost`.
`TestRandomRollbacksLeaveNoStaleRow` rolls back the primary and any of its replicas, with or without scouts, while the nodes are paused, and then kills some. With the flaw `landmark` it gets a stale row.
`TestRowsDoNotOutliveARollbackThatNoProbeSaw` and `TestRowsDoNotOutliveARollbackAndTheirKeepers` imitate a rollback on a real server, by pinning its start time. `TestEntriesOutliveALapseWithNoRollback` is their opposite.
No real virtual machine was rolled back.

## A keeper that is lost while nodes still join (open)
`TestARowThatWasJustFilledOutlivesALapse` lost its entry in 6 of the 600 seeds from 22,001,000. In seed 22001108, which also fails at e1e8f7cc, a keeper is killed before the other nodes are active. It was traced no further.
`TestARowOutlivesAKeeperThatIsKilledWhileNodesStillJoin` runs 100 seeds from there. Three show the bug, and ten may.

## The open cases, as users meet them
A shard's entries are dropped, although they may be right, if all its servers restart at once, if a keeper is lost in a cluster's first seconds, if Patroni restarts a crashed primary and no current replica follows it within 1.5 s, if it fails over while a keeper reaches neither the old primary nor the new, or if a failover breaks both streams and discards log that the nodes had applied.
