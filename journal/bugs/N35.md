# N35: a shard that was removed and added again claimed its old buckets

## Found by
An independent tester (a model).

## How it showed
After removing a shard, adding one, a move and a split, half the rows read as absent. Once two owners were refused, they were refused instead, after nothing but the manual's steps.

## Cause
A first set-up claims the buckets that its number began with. A split then raised all of a shard's claims, above the true owner's.

## Fix
A split keeps each claim's epoch. If `initial_shards` is stated, `freshet setup` asks the other shards which of those buckets have moved, and the script does not claim them. If none answers, the buckets have two owners and are refused.

A flag for added shards would be unsafe by default. Letting any later claim beat a first one would serve the wrong shard after a release that was rolled back.

## Cost
`freshet setup` may connect to the other shards, and waits a second for one that is down.

## Test
`TestAShardThatIsAddedAgainDoesNotClaimTheBucketsThatLeftIt`, which found the bucket refused when the others were not asked. `TestAStoreGrowsWithoutABucketGettingTwoOwners` checks the epochs after a split.
