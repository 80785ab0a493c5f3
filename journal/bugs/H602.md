# H602: A reset of the statistics hid a restore

## Found by
An independent tester (a model), on real processes.

## How it showed
With no node running, a backup was restored, the archiver's statistics were reset, and the server restarted. A reader got the older row.

## Cause
The only sign of that recovery is the instant at which all statistics were reset. It became unknown once one kind differed, and an unknown one passed for none.

## Fix
The instant is now the oldest of four kinds, while two still share it. If none do, the run counts as one that has recovered.

If all kinds are reset, and nodes ran throughout but could not reach the copy, that is [K4](K4.md).

## Cost
Once a user has reset all statistics, a clean restart that no node watched counts as a crash, for tokens with no record.

## Test
`TestARestoreIsReportedThoughTheStatisticsWereResetAfterIt` fails without the fix.
