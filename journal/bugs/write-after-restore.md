# write-after-restore: A write just after a parallel restore got `LOST`

## Found by
A full run of CI, in `TestAWriteAfterAParallelRestoreDoesNotHideAnEarlierOnesLoss`. It did not repeat in twelve runs alone, nor in a minute of fourteen runs side by side.

## How it showed
A write that followed the second `pg_restore --jobs=4 --clean` at once was reported lost, though it survived. The write from before the restore was rightly reported.

## Cause
`freshet.notes` was given the number of notes, and only later read the end of the log, as the place where a run with no note begins. If the run's first write committed in between, that place lay past the write.
A node takes it for the place of the restore. The window is widest just after a restore, when every plan is made anew. A second writer could store such a place too.

We staged this race, but cannot show that the one failure was of it. Our first guess was wrong: if a node hears of the tables before the note, `Heed` still lowers the restore's position to the note's.

## Fix
The function reads the end of the log first, and then counts the notes again.

## Test
`TestANoteThatIsReadDuringTheFirstWriteBeginsBeforeThatWrite` fails without the fix.
