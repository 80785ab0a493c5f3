# strangers-trigger: A stranger's trigger holds up a set-up

## Found by
A model, by reading the set-up's SQL. The test then showed it.

## How it showed
A role gave its own table a trigger that calls `freshet.interlock`, and locked the table. The set-up waited for that lock.

## Cause
`freshet.surplus` takes any such table for one that was once cached, and `freshet.install` locks it to drop the trigger, or fails at its time limit.

## Fix
The set-up notes which tables it has cached, from its own records and its publication, and waits only for those. Any other table loses such triggers if that takes no wait. An error there is a warning.

A stranger's view that named an outdated function also failed the upgrade, which now drops those with `CASCADE`.

PostgreSQL lets any role lock any table that it can name, by preparing a statement on it. That holds up a set-up as it does any migration.

## Cost
None.

## Test
`TestAStrangersTriggerHoldsUpNoSetUp` failed before. `TestASetUpThatWasCutShortStillWaitsForATableThatWasCached` guards the other side.
