# TH6: A lagging replica vouched for a restored primary's log, and discarded rows stayed cached

## Found by
An independent tester (a model).

## How it showed
A replica had lost its link. The primary was restored from a later snapshot, and first ran on a port that the nodes did not know. The replica caught up with it, and was then promoted, or the primary
returned to its port. Plain and strict reads went on giving the discarded rows.

## Cause
A verified replica has only a prefix of the primary's log. All that it received afterwards was taken for the same log, also while no keeper heard the primary.

## Fix
What a replica gains while the primary is silent counts as the old run's only if it came through the WAL receiver that it had at the primary's last answer (`proof/supply.go`).
A promotion from past that point empties the shard. At a restart, keepers report how much of the old run a witness had (`Incarnation.Inherited`), and a node keeps its entries only if that covers what it applied of that run.

Counting only what the replica held at the primary's last answer was considered and not tried: under load every failover would empty the shard.

## Cost
The shard is emptied if the primary restarts while every replica lacks log that the node has applied, or if a replica is promoted that caught up from another replica, from an archive or over a new
connection after the primary fell silent. Reports between nodes have one more field.

## Test
`TestAPromotionIsDoubtedIfTheReplicaCaughtUpOverANewConnectionUnseen`, `TestAReplicaWitnessesARestartOnlyWithWhatItHadBefore` and `TestAReplicaThatCaughtUpOnlyAfterARestartSavesNoEntry`. Both of the tester's cases hold now.
