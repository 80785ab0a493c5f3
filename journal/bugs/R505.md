# R505: A table's dump from before a move was restored as an empty table

## Found by
An independent tester (a model), on real processes.

## How it showed
`pg_restore --clean` dropped the table, and its `COPY` then failed with FR003. The hint named no way to finish the restore.

## Cause
The new table's [bar](renamed-in-a-move.md) refuses the dump's rows of released buckets.

## Fix
The refusal stays, since nothing sure tells that load from an application's write. Its hint and the manual now say to restore as a mover.

## Cost
The first attempt still leaves the table empty, unless it runs in one transaction.

## Test
`TestADumpFromBeforeAMoveIsRestoredAsItsRefusalSays` fails without the fix, and follows the remedy.
