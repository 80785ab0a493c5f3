# unnamed-timeline: A read on a timeline that was never admitted is reported lost (open)

## Found by
The simulator: seed 8200038 of `TestRandomFaultsWhileTablesAreDropped` at 2e363cd.

## How it showed
1. etcd is down. B is promoted and a replica follows it, so a quorum gives proofs. A session reads on B's timeline.
2. B dies, and the replica is taken out of service. The old primary still runs, and the shard goes on with it.
3. The session gets `LOST`, though B never took a write.

## Cause
The token's position is on log that was given up, and nothing tells that no cached row changed there.

## Why it is open
Neither option was built.

| Option | Why not |
| --- | --- |
| No proof on a history that the record has not named | It stops all reads after a failover while etcd is down. |
| No `LOST` for a run that was last seen closed | A closed primary can commit a prepared transaction or DDL before its first probe. A true `LOST` would go missing. |

A node whose feed ran from the fork to the token with no change could tell. That needs a new field in each run's account.

## Test
`TestAReadOnATimelineThatWasNeverAdmittedIsNoLoss` is expected to fail.
