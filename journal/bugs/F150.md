# F150: A tool that syncs the schema dropped Freshet's tables

## Found by
An independent tester (a model), with MikroORM's statements.

## How it showed
All ten tables went. Reads and tokens failed until a new set-up, and earlier tokens then got `LOST`.

## Cause
The event trigger let any drop in schema `freshet` pass, so that it would not hinder a removal.

## Fix
It refuses a command that itself drops a table, column, constraint, sequence, view or routine there, and names both remedies. `DROP SCHEMA`, `DROP OWNED`, the set-up and a session with a dump's settings pass.
The first fix let routines go, as a second tester (a model) found: writes then failed, and so did a new set-up. Only `DROP FUNCTION freshet.follow_drop CASCADE` still passes, since it removes the trigger.
A set-up with no event triggers cannot refuse anything, so the manual says it too.

## Cost
One more look at the dropped objects in each such command.

## Test
`TestAToolThatDropsFreshetsRelationsIsToldToIgnoreThem` and `TestAToolThatDropsFreshetsFunctionsIsRefused` failed before. `TestARestoreAndARemovalMayDropFreshetsRelations` guards the other side.
