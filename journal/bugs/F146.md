# F146: An application's event trigger failed migrations of cached tables

## Found by
An independent tester (a model).

## How it showed
A trigger logged DDL to a table that it named without a schema. A new partition, a swap by rename and the set-up all failed with `relation "changes" does not exist`.

## Cause
Freshet's own commands fired the trigger, under Freshet's `search_path`. It also ran with the set-up role's rights, though the migration was a lesser role's.

## Fix
Freshet turns event triggers off around its own commands, if the application has any: by `event_triggers`, or on PostgreSQL 16 by `session_replication_role`.
To run them under the session's `search_path` would let any role choose the functions that a superuser's command calls.

A role that may set neither cannot do that, nor can PostgreSQL 16 for a trigger that is enabled always. The set-up then tries a few commands, and prints the fix if a trigger fails.

## Cost
An audit trigger no longer logs Freshet's own commands.

## Test
`TestFreshetsCommandsAreKeptFromAnApplicationsEventTriggers` and `TestARoleThatCannotTurnEventTriggersOffIsToldTheFix` failed before.
