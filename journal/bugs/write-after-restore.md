# write-after-restore: A write just after a parallel restore got `LOST` (open)

## Found by
A full run of CI, in `TestAWriteAfterAParallelRestoreDoesNotHideAnEarlierOnesLoss`. It did not repeat in twelve runs alone, nor in a minute of fourteen runs side by side.

## How it showed
A write that followed the second `pg_restore --jobs=4 --clean` at once was reported lost, though it survived. The write from before the restore was rightly reported.

## Cause
Not traced. By reading, it is what is left of [W406](W406.md): if a node hears of the restored tables before it has the run's new note, `RestoreSince` puts the restore where the node noticed it, and `measureFloors` then keeps that position.

## Why it is open
To take the lower of that position and the note's would be wrong while the node still has the note from before this restore. A fix must tie the note to the restored tables. The test is unchanged, and can fail for this.
