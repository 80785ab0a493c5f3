# TP5: after a rename of the routing column, a later restore was refused with a false reason

## Found by
An independent tester (a model), who was asked to break the fix of [TO6](TO6.md).

## How it showed
The column was renamed, and some time later the table was restored from a dump. Nodes then said that its rows were placed by another column.

## Cause
The rename outdates the recorded name, and the restore the recorded number.

## Fix
The bug was the false reason. A first rewording still said that this was not the checked column. The refusal now says that it cannot be shown to be, and names the set-up, which ends it.

The refusal itself is meant, and is no known issue. The catalog is the same as after a swap with a table that is keyed by another column, whose rows would read as absent ([TO6](TO6.md)).
A rename after a restore or a swap meets it too. The manual says to run the set-up between the two, in either order.
Having the event trigger renew the record was not built: a migration would then wait for a move's lock on `freshet.shard`.

## Cost
None.

## Test
`TestAMigrationDoesNotRouteATableByAnotherColumn` has both orders, with and without a set-up in between, and the end of the refusal. It failed with the first rewording.
