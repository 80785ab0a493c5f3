# R608: Dropping one table's partition failed another's migration

## Found by
An independent tester (a model), on real processes.

## How it showed
Beside a job that made and dropped partitions, about one command in a hundred on other cached tables failed: a relation did not exist, an oid stood for a name, or the two deadlocked.

## Cause
A commit lists the partitions of all cached tables. It locked those that one look found, and then acted on a second look. The triggers' check likewise took a table's partitions from one snapshot, and their triggers from the next.

## Fix
The listing locks each partition that it acts on, passes over one that has gone, and at a commit leaves a busy one for later. The triggers' check reads both under one snapshot.

## Cost
None was measured.

## Test
`TestAListingPassesOverAPartitionThatIsDroppedWhileItWaits` fails without the fix, as `TestPartitionsComeAndGoInSeveralTablesAtOnce` did in two runs of two.
