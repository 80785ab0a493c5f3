# H603: A recorded token got `LOST` after a dump's restore was undone

## Found by
An independent tester (a model), on real processes.

## How it showed
A dump was restored by mistake, and a backup from just before was recovered. A write and its record were back, and its token got `LOST`.

## Cause
Nodes kept the position of the dump's restore as that run's floor, though the log no longer reached it. And they took the return of the old tables for another dump, which also ended writes made after the recovery (H604).

## Fix
A restore past the surviving log does not count if the database has the run's own note, and that has not come by a dump. Notes of earlier runs show that the present tables are older than this one.

## Cost
None.

## Test
`TestAWriteIsKeptOnceTheRestoreOfADumpOverItIsUndone` fails without the fix.
