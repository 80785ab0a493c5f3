# W605: A reset of all statistics hid a reset of the log

## Found by
An independent tester (a model), on real processes.

## How it showed
After a crash, `pg_resetwal`, a start and `pg_stat_reset_shared()`, a recorded token got the older row.

## Cause
[The log's files](H502.md) were read only if the statistics showed a recovery.

## Fix
They are read unless some kind of statistics still has the date that the last note had.

## Cost
A needless `LOST` after a clean stop and a reset of the log, if all statistics are reset too.

## Test
A case of `TestAResetOfTheLogIsReportedThoughNoNodeSawTheNextRun` fails without the fix.
