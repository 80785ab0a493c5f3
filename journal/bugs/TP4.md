# TP4: a query that dropped one table from the publication and added another still failed

## Found by
An independent tester (a model), who was asked to break the fix of [TO3](TO3.md).

## How it showed
A swap of tables, sent as one query, failed with "already member of publication".

## Cause
The trigger could not tell which of a query's commands was about to run, and so did nothing if they differed.

## Fix
The session counts the commands of a query, and the trigger reads only the one whose turn it is.

## Cost
The session keeps the setting `freshet.altered`. A command in a loop, or in a branch that is not taken, can upset the count, and the migration may then fail as before.

## Test
`TestAMigrationMayPublishATableThatTheTriggerHasPublished` has that query, which failed before.
