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
The second has since come to pass without its fix: see [the second reading of the judge](../independent-judge.md#a-second-reading).

## Two more

| Seed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 173 of `TestRandomPromotions`, at 12d0709 | A replica was astray after [twins](twin-followers.md), followed the next primary, and was promoted before it was verified. All runs were cut at the twins' fork, even that next primary's. etcd's restore had no part in it. | A timeline that began after the straying, and is in the replica's history, is not cut. | `TestWritesOfALaterTimelineOutliveThePromotionOfATwinsFollower` |
| 9005509 of `TestRandomFaultsWhileScouting`, at 1bb91d7 | A keeper heard a new primary late. Since that no longer awaited itself, its list of standbys seemed to have changed, and all log so far counted as written with no quorum. | The promoted replica's own leaving is no change. | `TestAQuorumThatFailsOverTwiceLosesNoRead` |

The first fix trusts a history. If the replica followed an unseen twin of that later timeline, no `LOST` is given, as for any twins that no keeper saw.
