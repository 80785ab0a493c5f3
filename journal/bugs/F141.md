# F141: A deferred foreign key let a partition's rows in unread

## Found by
An independent tester (a model), on real processes.

## How it showed
A transaction loaded a table and attached it. It committed with a warning and another shard's row.

## Cause
PostgreSQL alters no table that has pending checks, so a trigger could not be enabled. That error became a warning, before the scan.

## Fix
To fail would stop every such migration, also with the right rows. So the rows are read at once, and the trigger and the replica identity are finished at the commit.

## Cost
The commit fails if a cursor is still open on the table.

## Test
`TestATableWithPendingChecksIsFinishedAtTheCommit`.
