# TD8: A backup with a name of its own stopped the shard when it ended

## Found by
An independent tester (a model), attacking the fix of [K1](K1.md).

## How it showed
All reads were refused after `pg_basebackup` with an `application_name`, and a permanent slot or none.

## Cause
Its second connection, which streams the log, was taken for a standby.

## Fix
A connection is exempt while a base backup of the same name runs, unless it was there before.

## Cost
None.

## Test
`TestBothConnectionsOfANamedBackupAreNeverPromoted`. The tester's script showed the bug before, and holds now.
