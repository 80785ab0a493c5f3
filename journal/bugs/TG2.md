# TG2: a fill's cost in the store grew with the number of partitions

## Found by
An independent tester (a model).

## How it showed
With 1,000 partitions a fill took about 1 ms of CPU time, and up to 1.7 ms for an absent row, where it had taken 0.2. Misses were refused at half the origin limit.

## Cause
The fixes of N7 and TA4 put their checks into each lookup, which on a partitioned table is planned anew every time.

## Fix
A lookup that finds no row sets a variable for its transaction. The batch's last statement, whose plan is kept, makes both checks only then.

Asking whether a later snapshot suffices showed a hole in TA4's fix: a replica can be behind its lease, and catch up during the lookup. So where there is a default partition, the first statement checks the partitions too.

## Cost
In one run of the tester's script, with 1,000 partitions: 0.29 ms for a row and 0.56 ms for an absent one, and no refusal. With a default partition every batch reads the table's rows in `pg_inherits`, which was not measured.

## Test
No test in the repository measures the cost. The hole is `TestARowThatLeftTheDefaultPartitionIsNotAbsent/newer_lease`, which gave an absence with only the last statement's check.
