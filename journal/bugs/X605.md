# X605: Writes around the set-up that follows a restore of data get `LOST` (open)

## Found by
An independent tester (a model), on real processes. [X603](X603.md)'s fix caused it.

## How it shows
All data is restored with triggers off, and the set-up is run. Writes from between the two, or just after, get `LOST`.

## Cause
The set-up cannot date the restore, so it notes one. Nodes also see another in the mended trigger, and date that by their first sight of it.

## What was tried
No change.

## Test
`TestAWriteBetweenARestoreOfDataAndTheSetUpIsKept` is expected to fail.
