# V302: Another earlier set-up still reopened released buckets

## Found by
An independent tester (a model), who tried to break the fix of [L306](L306.md).

## How it showed
Between a release and its take, a script from before one table was cached ran again, and took that table's triggers away. A write to it was acknowledged, and after the move was on neither shard. A file with one shard also opened buckets that the shard had never owned.

## Cause
The first fix looked at the number of shards, and only at buckets that had been released. What matters is that a table loses its test of buckets, for whatever reason.

## Fix
No table loses that test while it has a row in a closed or released bucket. A file with one shard needs every bucket.

## Cost
On a shard that has released buckets, to stop caching a table reads it once. `freshet.check_rows = off` skips that.

## Test
`TestNoSetUpTakesATablesTriggersAwayInTheMiddleOfAMove` and `TestTheSetUpOfAFileWithOneShardOpensNoBucketThatWasAlwaysAnothers`. Both failed without the fix.
