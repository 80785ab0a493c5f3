# CI18: a test of the fills' memory ran into the limit on a batch's time

## Found by
CI.

## How it showed
`TestBatchesKeepOnlySoManyBytesOfRows` failed at 585aacd, on a crowded machine: no row was kept, and none refused for its size. On one core with six busy loops it failed too, and each fill's error was a read timeout.

## Cause
The test was wrong. It had one batch encode a whole room of rows, about 30 MB, under the race detector. A batch may last 5 s, since its backend holds the table's lock, so the node rightly gave it up.

## Fix
The test takes most of the room first, and fills the rest with rows of a tenth the size. Any other error now fails it, and it still reads one row of 3 MB. Fewer rows of the old size did not help, since the time goes into those that are kept.

## Cost
None.

## Test
The test itself. It fails if a batch's rows take no room, or if the room is not given back.
