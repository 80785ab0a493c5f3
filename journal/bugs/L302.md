# L302: A restored shard's writes to a moved bucket vanished with no LOST

## Found by
An independent tester (a model), on real processes.

## How it showed
A shard was restored to before a move, and took a write to the bucket that had left. The operator released it again. The writer then got the new owner's older row.

## Cause
The second release had the first one's epoch, so the owner's take seemed to follow from it.

## Fix
If a shard still owns a bucket after a node has heard of another's later claim, the record of owners notes that. The other shards' earlier tokens are then lost for that bucket, as after a seizure.

A test then showed the same with no node running, or a frozen one. So a take also records a digest of each bucket's rows, and nodes compare that with the release that it seems to follow.

## Cost
Writes that the move did carry are reported too. The write is still acknowledged.
If no node saw both claims, it is reported only if the take compared rows, and the second release has the first one's epoch, as when the restore undid just that move.
Otherwise the claims look like those of a bucket that went by way of a shard which has since been removed. To tell those apart, a receipt would have to name its shard. That was not built.

## Test
`TestAWriteToAMovedBucketIsReportedThoughAnUnseenRestoreUndidTwoMoves` is expected to fail.
`TestAWriteToAMovedBucketOnARestoredShardIsReported` and `TestAWriteToAMovedBucketIsReportedThoughNoNodeSawTheRestore` fail without the fix.
