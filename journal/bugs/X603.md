# X603: No `LOST` after a restore of all data with triggers off (partly open)

## Found by
An independent tester (a model), on real processes. [H605](H605.md)'s fix caused it, and it was never released.

## How it showed
All tables were emptied and loaded under `DISABLE TRIGGER ALL`. A writer got the older row.

## Cause
Only a trigger told that from `pg_repack`.

## Fix
Such a restore leaves the trigger no longer `ENABLE ALWAYS`. Nodes then go by the badge's row again, and the set-up notes a restore before it mends the trigger.

## Cost
To turn that trigger off gives `LOST` even with no restore, and so does the next set-up.

## Test
`TestADumpOfAllTablesDataIsReportedThoughTriggersWereOff` fails without the fix.

## Still open
A node that first sees the shard after the restore, and before the next set-up, has no earlier row to compare with. No fix was tried.
CI showed that: the test of a running node often restored before that node's first probe. That case is now `TestSuchARestoreIsReportedByANodeThatStartsBeforeTheSetUp`, which is expected to fail, and the other begins with a read.
