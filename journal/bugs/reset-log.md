# reset-log: No LOST after pg_resetwal had discarded a write

## Found by
An independent tester (a model).

## How it showed
A primary crashed, and was brought up with `pg_resetwal`. A session whose write was gone got the older row, though the node had run throughout.

## Cause
The new log begins in the next segment of the same timeline, past every token. So does that of a clean restart with archiving.

## Fix
A server that stops cleanly saves its statistics, and one that finds none resets them all at one instant. If it has also replayed nothing, it was reset after a crash. Nothing says which writes had reached the tables,
so all earlier ones on that timeline count as lost. The sign needs no node to have seen the crash, and lasts until the next restart or reset of the statistics.

Two other signs were weighed and not built. The next transaction id goes back, but only until the server has used as many again. The checkpoint keeps an oldest active id, but only if the last one before the crash was an online one.

## Cost
Writes from before the last checkpoint get a needless `LOST`. A `pg_resetwal` after a clean stop gives none.

## Test
`TestAWriteThatResettingTheLogDiscardedIsReported` fails without the fix. `TestResettingACleanlyStoppedLogOrTheStatisticsLosesNothing` has the look-alikes.
