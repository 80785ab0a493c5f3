# rare-alarms: Two histories gave LOST though no write was lost

## Found by
The simulator, once each in 37,500 runs. Both show at 2cac944.

## How they showed
1. `TestRandomFaultsWhileTablesAreDropped -seed 5300926`. A replica is removed from the list and promoted, and etcd is restored.
2. `TestRandomFaultsAfterAnUnevenCrash -seed 5301679`. A quorum's primary restarts, and fails over within a second.

## Cause
1. Under a doubted record, a keeper that still listed the replica adopted its timeline.
2. Before the promotion was named, one keeper had adopted its timeline and the other had not. A node went back to the old primary for a moment, and every such return counted as a restore.
   So the primary's last restart seemed to have discarded log. Readers' tokens that still named the run before it were lost.

## Fix
1. A promotion that takes no writes is left out of the history under a doubted record too.
2. A return is no restore if the old primary reaches the fork, and lacks no log that an earlier run was seen to have.
   To spare only a run that the node already knew was tried first. A scripted history then still failed in 2 of 100 seeds, where the node heard of the restart and the promotion together.

## Cost
The node still drops the shard's rows when it goes back.

## Test
`TestAPromotionThatTakesNoWritesIsNoLossUnderADoubtedRecord` and `TestKeepersThatDifferOnAPromotionMakeNoRestoreOfARestart` fail without their fixes.

Seed 173 of `TestRandomPromotions` gets a false `LOST` after a quorum's primary restarts and fails over, and etcd is restored. It has not been traced to one of these causes, and is expected to fail.
