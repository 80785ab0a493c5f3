# X603: No `LOST` after a restore of all data with triggers off

## Found by
An independent tester (a model), on real processes. [H605](H605.md)'s fix caused it, and it was never released.

## How it showed
All tables were emptied and loaded under `DISABLE TRIGGER ALL`. A writer got the older row.

## Cause
Only a trigger told that from `pg_repack`.

## Fix
The event trigger turns the badge's trigger on again at once, so the emptying is noted and dated as usual. Where none saw it go off, nodes refuse the tables until `freshet.publish()` notes a restore.

| Way | Against it |
| --- | --- |
| Nodes go by the badge's row while the trigger is off | Built first. CI showed that a node which first sees the shard after the restore has no earlier row to compare with. It also gave [X605](X605.md)'s second alarm. |
| A check constraint, which no restore turns off | Not built. To add it locks out the table's readers, and so would wait for a backup with nodes queued behind it. |

A new test then showed that a running node missed the note if the tables were emptied by `DELETE`, since it looks only when the catalog changes. The note now touches the cached tables' catalog rows.

## Cost
Emptying the badge's table waits for DDL on the cached tables. With no event triggers, turning its trigger off stops reads until `freshet.publish()`.
If the triggers of no other table are turned off, and no cached table's definition or file changes, a running node sees that only at its next whole look at the catalog, up to 5 s later.

## Test
`TestADumpOfAllTablesDataIsReportedThoughTriggersWereOff` failed before the first fix. `TestSuchARestoreIsReportedByANodeThatStartsBeforeTheSetUp`, `TestARestoreOfDataThatNoTriggerSawIsRefusedUntilItIsNoted` and `TestARunningNodeReportsARestoreOfDataThatOnlyDeletes` fail without the second.
