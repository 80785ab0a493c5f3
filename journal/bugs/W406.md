# W406: A write just after a dump's restore got `LOST`

## Found by
An independent tester (a model), on real processes.

## How it showed
Writes in about 0.2 s after `pg_restore --clean` were reported lost, though they survived.

## Cause
A running node put the restore where it had noticed it. The new note has the exact position, but keepers did not send it, since it was of the same run.

## Fix
A note that follows a dump has another stamp.

## Cost
One more field in each note.

## Test
`TestAWriteBeforeTheNodeNoticesADumpsRestoreIsKept` fails without the fix.
