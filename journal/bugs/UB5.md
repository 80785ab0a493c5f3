# UB5: other shards' absent keys used up a shard's origin limit

## Found by
An independent tester (a model).

## How it showed
With no fault, a quarter of the shard's own misses were refused, for good.

## Cause
Each absent key cost a read on every unscanned shard. It came with 74f55f7, an attempt at [K5](K5.md), and was in no release.

## Fix
That commit was reverted.

## Cost
What is left of K5 and TH7 is open again.

## Test
None was added, since the code is gone. The tester's script passed on that commit's parent.
