# Q205: A lock's time-out left a table that took no update

## Found by
An independent tester (a model), on real processes.

## How it showed
One migration dropped a replica identity's index while another held the publication's lock. It committed with a warning, and the table stayed published.

## Cause
The event trigger turned every error into a warning.

## Fix
Errors fail the command. See [migrations](../migrations.md).

## Cost
Such a migration must be run again.

## Test
`TestRandomMigrations`.
