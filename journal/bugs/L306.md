# L306: An earlier set-up reopened released buckets, and a write was lost

## Found by
An independent tester (a model), on real processes.

## How it showed
Between a release and its take, the script from when the store had one shard was run again. The old shard acknowledged a write to the bucket, which after the move was on neither shard.

## Cause
For a file with one shard, the set-up leaves out the test of buckets. It did not look at what the shard had closed or released.

## Fix
Such a set-up stops unless every bucket is open.

## Cost
None.

## Test
`TestTheSetUpOfAFileWithOneShardReopensNoBucket`, which failed without the fix.
