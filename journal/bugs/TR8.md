# TR8: with many buckets, a bulk transaction dropped tables

## Found by
An independent tester (a model).

## How it showed
With 65,536 buckets, a transaction over 12 tables dropped them, and added 180 MB to a keeper.

## Cause
K5's samples, one key for each table and bucket, had no bound, and were charged to the memory for hashes.

## Fix
Samples have 4 MB of their own. A table gets at most 4,096, and 16 even when that memory is full.

That guard has since been replaced, along with the tests of its workings: see [K5](K5.md).

## Cost
A misplaced row in a bucket that has no sample is not noticed.

## Test
`TestManyBucketsDoNotCostABulkTransactionItsTables` lost all 12 tables without the fix.
