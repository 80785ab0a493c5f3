# UM7: two migrations escaped the event trigger

## Found by
An independent tester (a model), who was asked to break the fixes of [UJ1](UJ1.md) and [UJ2](UJ2.md).

## How it showed
A table with `columns` got a new primary key on an existing `NOT NULL` column, and its reads were refused. `ALTER FOREIGN TABLE` on a parent took a cached child's key, and its updates failed.

## Cause
The first changes no column's own row in the catalog. The second was not among the trigger's commands.

## Fix
A column of a primary key that this transaction has made is granted too, and the trigger fires for that command. A new set-up replaces the trigger.

## Cost
None.

## Test
`TestAColumnThatTakesACachedOnesNameMayBeRead` and `TestDDLOnAForeignParentBreaksNoUpdate` fail without the fix.
