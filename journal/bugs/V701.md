# V701: A set-up failed if its role had no right to a column's type

## Found by
An independent tester (a model), on real processes. The fix of [renamed-under-a-read](renamed-under-a-read.md) caused it, and it was never released.

## How it showed
A set-up by a role that is no superuser stopped with "permission denied for type".

## Cause
To make a view takes `USAGE` on each of its columns' types, which a read does not.

## Fix
The view has one column, the whole row.

## Cost
None.

## Test
`TestAReadAsTheOwnerNeedsNoRightToTheColumnsTypes` fails without the fix.
