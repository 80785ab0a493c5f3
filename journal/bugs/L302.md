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

A restore that undoes several moves makes the second release at a lower epoch, so the take follows from no release that any shard shows. Nodes now count that as two owners too, unless the rows are the same,
or they remember that release as another shard's. Stale facts look alike, so the bucket is refused until every shard has answered since the take was seen.

A release used to overwrite the take's digest, so a bucket that had moved on showed nothing. The shard now keeps its last take in a third row of `freshet.released`.

A receipt that names its shard would need no memory. It has no bit to spare, and to take ten from the rows' digest would weaken the check of every copy, so that was not built.

## Cost
Writes that the move did carry are reported too. The write is still acknowledged.
If a bucket went by way of a shard that has been removed, and nothing remembers that, as when a node without etcd restarts, tokens from before its first move get `LOST`.

## Still open
No node saw both claims, and either the take compared no rows and the second release has the first one's epoch, or the second release has a lower epoch and the bucket has moved on again. The shards' records are then those of ordinary moves, in the second case by way of a removed shard.
To judge a shard's last take as the present one is judged was weighed, and not built. A bucket that goes from A to B, C, B and D leaves the same records: A's release and C's take, with none between.
An independent tester (a model) found a third: the bucket returns to a shard that had it, whose take or next release overwrites one of the two digests. A shard would have to keep all its takes and releases. That was not tried.
The same tester found that a split gives the new buckets no digests, with the same result. No fix was tried, and `TestAWriteToAMovedBucketIsReportedThoughTheBucketHasBeenSplit` is expected to fail.
A random number in each release would tell the first case, but a take that reads no row has only the receipt, which stands for a set of buckets and has no bit to spare.

## Test
`TestAWriteToAMovedBucketOnARestoredShardIsReported`, `TestAWriteToAMovedBucketIsReportedThoughNoNodeSawTheRestore` and `TestAWriteToAMovedBucketIsReportedThoughAnUnseenRestoreUndidTwoMoves` fail without their fixes.
So does `TestAWriteToAMovedBucketIsReportedThoughTheBucketHasMovedOn`.
`TestAWriteToAMovedBucketIsReportedThoughTheTakeComparedNoRows`, `TestAWriteToAMovedBucketIsReportedThoughTwoMovesWereUndoneAndItHasMovedOn` and `TestAWriteToAMovedBucketIsReportedThoughTheBucketHasReturned` are expected to fail.
