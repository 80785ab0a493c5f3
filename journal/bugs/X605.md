# X605: Writes around the set-up that follows a restore of data get `LOST` (open with no event triggers)

## Found by
An independent tester (a model), on real processes. [X603](X603.md)'s first fix caused it.

## How it shows
All data is restored with triggers off, and the set-up is run. Writes from between the two, or just after, get `LOST`.

## Cause
The set-up cannot date the restore, so it notes one. Nodes also saw another in the mended trigger, and dated that by their first sight of it.

## Fix
With event triggers, the badge's trigger stays on and dates the restore. Nodes no longer go by that trigger's state, so writes after the set-up are kept.

## Still open
With none, nothing records where the log was during the restore. A write before it, which is gone, and one after it, which is not, have tokens that look alike. Both get `LOST`.

## Test
`TestAWriteBetweenARestoreOfDataAndTheSetUpIsKept` failed before. `TestAWriteBeforeSuchARestoreIsNotedIsKept` is expected to fail.
