# lost-release: A bucket is refused when it returns to a shard that lost a release (open)

## Found by
The simulator: seed 17266202 of `TestRandomFaults` at e8218b0.

## How it showed
1. An asynchronous primary that no replica hears takes two buckets, and releases a third at epoch 6. Nodes remember that.
2. A failover discards all three steps. The release is repeated first, at epoch 2.
3. The bucket later moves back, at epoch 6. It is refused until the operator runs the `freshet.seize` that `freshet status` names.

## Why it is open
A claim that is no later than its own shard's release is how nodes tell a restore. What they remember of a release names no timeline, so they cannot tell that a failover undid it.

To believe a claim that directly follows another shard's release was thought through, and not built. A shard that is restored to between its take and its release shows the same, and its receipt may still be used.

The simulator's moves are bolder than real ones. `take` and `release` first wait until every replica has the log, so by reading, a failover can discard several steps only after `SET freshet.replicas = 0`, or to a replica that was left out of the wait.

## Test
`TestABucketReturnsToAShardThatOnceLostItsRelease` is expected to fail.
