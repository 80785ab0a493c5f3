# H3: the publication made the application's updates fail

## Found by
An independent tester (a model).

## How it showed
With `REPLICA IDENTITY FULL`, adding a generated column stopped all updates of the table.

## Cause
PostgreSQL 18 refuses them if the identity has a generated column that is not published.

## Fix
The publication has stored generated columns. An event trigger takes out a table that a migration makes unpublishable.

## Cost
Such a table is refused until it is mended.

## Test
`TestNoLaterMigrationLetsThePublicationBreakWrites`. It came with the fix, and was not run against the code before it.
