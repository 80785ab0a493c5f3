# W401: over a Unix socket, a row that always existed read as absent

## Found by
An independent tester (a model).

## How it showed
Beside a job that truncated and reloaded a partition in one transaction, plain and strict reads gave no row.

## Cause
[TX3](TX3.md)'s cursors. `DECLARE` takes its snapshot before it plans, and so before it locks partitions. A newer file looks empty to that snapshot.

## Fix
The lookup is first bound as a plain statement, which takes the locks, and is not run.

## Cost
On a Unix socket, a partitioned table's key is planned twice.

## Test
`TestARowIsNotAbsentFromAPartitionThatIsReloadedDuringItsFill` failed before.
