# TP5: after a rename of the routing column, a later restore was refused with a false reason

## Found by
An independent tester (a model), who was asked to break the fix of [TO6](TO6.md).

## How it showed
The column was renamed, and some time later the table was restored from a dump. Nodes then said that its rows were placed by another column.

## Cause
The rename outdates the recorded name, and the restore the recorded number.

## Fix
The refusal stays, since nothing is left to show that this is the same column. It now says only that, and names the set-up, which ends it. The manual says to run that after such a rename.
Having the event trigger renew the record was not built: a migration would then wait for a move's lock on `freshet.shard`.

## Cost
None.

## Test
`TestAMigrationDoesNotRouteATableByAnotherColumn` covers the refusal and its end.
