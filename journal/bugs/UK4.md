# UK4: No LOST for a whole shard's token, after all shards were restored to before two moves

## Found by
An independent tester (a model).

## How it showed
Both shards were restored, and their buckets seized as `freshet status` said. A token for all of the shard that had taken a bucket got that bucket's older row, with no `LOST`.

## Cause
The part was known to be lost, but was taken not to concern the key. The restored shard had no claim to the bucket, and the seizures had replaced the last traces of its take: the shard's lower epoch, and the bucket's latest claim.

## Fix
If a lost log had any move, its shard may have had any bucket that has ever moved.

## Cost
Such a token's one `LOST` can come on a moved key that was never on its shard. Reads of those keys also wait while the loss is in doubt.

## Test
`TestALostLogThatHadAMoveMayHaveHadAnyBucketThatHasMoved` fails without the fix.
