# TR8: with many buckets, a bulk transaction dropped tables

## Found by
An independent tester (a model).

## How it showed
With 65,536 buckets, a transaction over 12 tables dropped them, and added 180 MB to a keeper.

## Cause
K5's samples, one key for each table and bucket, had no bound, and were charged to the memory for hashes.

## Fix
Samples have 4 MB of their own. A table gets at most 4,096, and 16 even when that memory is full.

## Cost
A misplaced row in a bucket that has no sample is not noticed. That is part of K5's open rest. Sampling only the buckets that the shard does not own would narrow it, and was not tried.

## Test
`TestManyBucketsDoNotCostABulkTransactionItsTables` lost all 12 tables without the fix.
