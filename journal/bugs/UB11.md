# UB11: a failover sent other shards' absent keys to the new primary

## Found by
An independent tester (a model).

## How it showed
After a quorum failover they flooded it, and 45% were refused.

## Cause
The failover dropped what nodes had checked on that shard. It came with 74f55f7, an attempt at [K5](K5.md), and was in no release.

## Fix
That commit was reverted.

## Cost
What is left of K5 and TH7 is open again.

## Test
None was added, since the code is gone. The tester's script passed on that commit's parent.
