# Z303: A table with unchecked rows still lost its triggers in a move

## Found by
An independent tester (a model), who tried to break the fix of [V302](V302.md).

## How it showed
As V302, after a migration at repeatable read had left the table's rows unread. A write was on neither shard.

## Cause
That fix protected the tables that were marked as checked, not all that had the test of buckets.

## Fix
It goes by the tables that the last set-up confined.

## Cost
None.

## Test
`TestNoSetUpTakesATablesTriggersAwayInTheMiddleOfAMove`, which now has such a migration, and failed without the fix.
