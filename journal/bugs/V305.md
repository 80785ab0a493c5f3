# V305: Any login could hold up migrations

## Found by
An independent tester (a model), on real processes.

## How it showed
A role put a trigger that calls `freshet.interlock` on its temporary table, and read that. Each migration of a cached table then waited, or failed.

## Cause
A migration dropped all surplus triggers in the database.

## Fix
It drops only those of tables that it has named or locked. Nothing touches a temporary table, or one that the set-up's role could not own.

## Cost
None. A stranger's permanent table can still make a superuser's set-up, or call of `freshet.publish()`, wait.

## Test
`TestAStrangersTriggerHoldsUpNoMigration`.
