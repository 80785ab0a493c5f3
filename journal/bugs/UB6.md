# UB6: cached absent keys were looked for on the other shards again and again

## Found by
An independent tester (a model).

## How it showed
Reads of many absent keys kept costing origin reads.

## Cause
A node kept only about 19,000 answers for each shard. It came with 74f55f7, an attempt at [K5](K5.md), and was in no release.

## Fix
That commit was reverted.

## Cost
What is left of K5 and TH7 is open again.

## Test
None was added, since the code is gone. The tester's script passed on that commit's parent.
