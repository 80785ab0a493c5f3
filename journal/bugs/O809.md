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

After the take, `SET UNLOGGED` on a partition only warned, since the event trigger takes it out of the publication first. It no longer does that for one with rows, on a shard that owns a bucket by a take or a seizure. PostgreSQL then refuses the command, as it does for a plain table.
With no event triggers nothing can refuse it, but `freshet status` names the partition, and step 7 waits for that.

## Cost
One query of the catalog in each take. A shard never learns that a move has ended, so from its first take on, such a partition's table must leave `tables` before `SET UNLOGGED`.

## Test
`TestATakeCountsNoRowThatAFailoverWouldLose` and `TestAPartitionWithRowsStaysLoggedAfterATake`.
