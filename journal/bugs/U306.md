# U306: An older dump cannot be restored over an upgraded database (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
`pg_restore --clean` of a dump from format 4 failed in one transaction. Without one it restored in part, and the set-up and reads then failed.

## Cause
Format 5's functions depend on objects that the dump drops, and it does not know of them.

## What was tried
Nothing yet.

## Test
`TestADumpOfAnEarlierFormatIsRestoredOverItsUpgrade`, which is expected to fail.
