# P8: a frozen shard failed another's misses

## Found by
An independent tester (a model).

## How it showed
A Go client lost 28% of a healthy shard's misses.

## Cause
All shards shared one queue of waiting reads.

## Fix
In 8e69c2d. A sick shard may hold only a few.

## Cost
Its reads are refused sooner.

## Test
`TestReadsThatWaitOnOneShardCrowdOutNoOthers` and `TestASickShardHoldsFewReads`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it.
