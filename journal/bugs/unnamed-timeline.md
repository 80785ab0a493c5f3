# unnamed-timeline: A read on a timeline that was never admitted is reported lost

## Found by
The simulator: seed 8200038 of `TestRandomFaultsWhileTablesAreDropped` at 2e363cd.

## How it showed
1. etcd is down. B is promoted and a replica follows it, so a quorum gives proofs. A session reads on B's timeline.
2. B dies, and the replica is taken out of service. The old primary still runs, and the shard goes on with it.
3. The session gets `LOST`, though B never took a write.

## Cause
The token's position is on log that was given up, and nothing tells that no cached row changed there.

## Fix
A node whose feed comes through a fork notes how far the new timeline goes with no commit and no change of facts, and which run it left (`Run.Idle`). Nodes pass that on, and etcd keeps it.
A reader's token in that stretch has just the rows of the fork. So it is not lost if the fork has survived, by the rule for a writer's token of the earlier run.
At first writers were spared too. But no feed shows a write to a table that is not cached, and on real servers its session got no `LOST`. An update, a `TRUNCATE`, a rewrite and a new column were each reported to writer and reader.

| Other option | Why not |
| --- | --- |
| No proof on a history that the record has not named | It stops all reads after a failover while etcd is down. |
| No `LOST` for a run that was last seen closed | A closed primary can commit a prepared transaction or DDL before its first probe. A true `LOST` would go missing. |
| The read's token names the fork | A fill is usually a little ahead of the feed, so the node does not know yet. |

Over 6,000 new simulator seeds, from 30,000,000, with 53,481 answers of `LOST`, the rule spared 23 positions, all of readers. The checker found no missing `LOST`.

## The second fix
That left a token past all that any feed had reached, as when the read was a fill while the streams were down. The first of the rejected options was then taken for [old-list-twin](old-list-twin.md), at its cost.
No session now reads on a history that the record has not named, unless its primary takes writes.

## Test
`TestAReadOnATimelineThatWasNeverAdmittedIsNoLoss` failed before the first fix, and its case with no stream before the second. `TestTheFateOfAWritersToken` has the losses that must still be reported.
