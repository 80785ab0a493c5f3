# H501: A clean restart on a full disk gave `LOST` (open with archiving)

## Found by
An independent tester (a model), on real processes.

## How it showed
A primary could not save its statistics at a clean stop. After its start, recorded tokens got `LOST`.

## Cause
No statistics and no replay were taken for [a reset of the log](reset-log.md).

## Fix
A reset also puts its checkpoint at the start of a new segment. So there was none if the checkpoint lies elsewhere, or if this run's note is in the segment of the last one's.

With archiving, a clean stop switches segments too. The server then shows all that a reset does, and `LOST` is the answer that is never a wrong row. The WAL itself would tell, and was not tried.

## Cost
None.

## Test
`TestARestartThatFindsNoStatisticsLosesNothing` fails without the fix, and is expected to after a switch.
