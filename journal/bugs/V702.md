# V702: A partition's move by dump still gave `LOST` at repeatable read

## Found by
An independent tester (a model), on real processes.

## How it showed
As [R702](R702.md), with `default_transaction_isolation` at repeatable read, or under `pg_restore -j`.

## Cause
The test of the partition's rows gave up under an old snapshot. A parallel restore begins with a `TRUNCATE`, which a mover may not run, and so leaves the partition empty.

## Fix
The test runs under any snapshot. A restore's later steps see the rows that it has loaded, and only those count. The empty partition remains open under R702.

## Cost
None.

## Test
A case of `TestOnlyAPartitionThatCannotBeTheShardsOwnIsLoadedWithNoAlarm` fails without the fix.
