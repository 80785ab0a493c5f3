# TA4: rows that were moved out of a default partition read as absent

## Found by
An independent tester (a model).

## How it showed
One transaction created a table, moved rows into it from the default partition and attached it. 8 to 33 reads in 40 to 60 such moves found no row.

## Cause
`ATTACH PARTITION` does not wait for readers of the parent. A lookup was planned with the old partitions, waited for the default's lock, and searched it with a snapshot from after the commit.
Only a row that was found had its partition checked.

## Fix
A lookup that finds no row in a partitioned table compares `pg_inherits`, in its own snapshot, with a digest in the lease's plan. If they differ the fill fails, and is tried again.

## Cost
One index scan of the table's rows in `pg_inherits` for each absent row. After a change of partitions, absent rows wait for the next probe.

## Test
`TestARowThatLeftTheDefaultPartitionIsNotAbsent`, for a partition of the table and of a partition. Without the fix both gave an absence.

TG2 has since moved this check out of the lookups.
