# TU1: a long run of DDL on one cached table stops all reads of its shard (open)

## Found by
An independent tester (a model), who was asked to break the fix of [TM3](TM3.md).

## How it showed
A script added 730 partitions, each in its own transaction. From 1.3 s until it ended, every read of the shard was refused, hits of another table too.

## Cause
A probe counts only if the catalog is the same before and after it, and gives up after three tries. Since [TM3](TM3.md), each new catalog also restarts the wait for a flush.

## Fix
None was built, for lack of time. A probe would have to count for the tables whose part of the catalog stood still.

## Cost
None.

## Test
`TestALongMigrationOfOneTableCostsTheHitsOfAnotherNothing` is expected to fail.
