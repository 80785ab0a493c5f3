# O809: A take accepted a copy in an unlogged partition

## Found by
An independent tester (a model), on real processes.

## How it showed
The new shard's partition was made unlogged for a faster load. The take succeeded, step 7 deleted the old rows, and after the new shard's failover all 25 were on neither shard.

## Cause
`freshet.take` compared the rows, and waited until the replicas had the log. An unlogged table's rows are not in the log.

## Fix
A take fails while any part of a table that moves is unlogged, foreign or not a heap, also under `freshet.check_rows = off`. The error names the command that mends it.
`begin_copy` does not check this, since it is sound to load an unlogged table and make it logged before the take.

## Cost
One query of the catalog in each take.

## Test
`TestATakeCountsNoRowThatAFailoverWouldLose`.
