# H605: `pg_repack` gave every session `LOST`

## Found by
Two independent testers (models), on real processes. The other called it R603.

## How it showed
`pg_repack` ran on a whole database. All earlier tokens got `LOST`.

## Cause
It writes the badge's row anew, and nodes took that row's new transaction id for a restored dump.

## Fix
Only a new table counts. A dump of data alone keeps the tables, so a trigger notes a restore when the badge's is emptied.

## Cost
Under def741c's set-up, such a dump is not reported, as in def741c.

## Test
`TestARepackOfTheSetUpsTablesLosesNothing` fails without the fix, and `TestADumpOfAllTablesDataIsReported` without the trigger.
