# R913: After an unchecked move, a former owner's seizure hides the loss (open)

## Found by
An independent tester (a model), on real processes. Release 0.6 has it too.

## How it showed
As in [O901](O901.md), a bucket moved from shard 0 to shard 1, which was then lost, and shard 0 seized it back with a backup's rows. But the move had `freshet.check_rows = off`, and the seizure named no epoch.
Shard 0 had since released another bucket, so its own next epoch outranked the lost shard's, and `freshet status` asked for none. Sessions read an older row, or none, with no error.

## Cause
An unchecked release has no digest to compare. `freshet.spent_releases` then takes its rows for gone only if the seizure names a later epoch than the release's, and the default is 0.

## Fix
None yet. With no digest and no epoch, the release should count as spent. To abandon an unchecked move without a needless `LOST`, the operator would then pass the release's own epoch.

## Cost
None.

## Test
`TestASeizureWithOlderRowsEndsTheTrailOfAnUncheckedRelease` is expected to fail.
