# W408: A table counted as checked after its check had failed

## Found by
An independent tester (a model), who tried to break the fix of [unread-rewrite](unread-rewrite.md).

## How it showed
With no event triggers, a new expression for the routing column was committed. `freshet.publish()` then failed for another shard's row, which read as absent. A partition that was detached, loaded and attached also went on counting as checked.

## Cause
Only that call compared the stamps, and its failure left no record.

## Fix
Nodes doubt a table whose expression is not its stamp's, or whose partition has no stamp. A later `freshet.publish()` renews a trigger, so that they look again.

## Cost
Absent keys are refused between such a migration and that call.

## Test
`TestNodesDoubtAMigrationThatCommitsBeforeItsRowsAreRead` fails without the fix.
