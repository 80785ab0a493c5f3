# H501: A clean restart on a full disk gave `LOST` (open where the log cannot be read)

## Found by
An independent tester (a model), on real processes.

## How it showed
A primary could not save its statistics at a clean stop. After its start, recorded tokens got `LOST`.

## Cause
No statistics and no replay were taken for [a reset of the log](reset-log.md).

## Fix
A reset also puts its checkpoint at the start of a new segment. So there was none if the checkpoint lies elsewhere, or if this run's note is in the segment of the last one's.

With archiving, a clean stop switches segments too. There [the log's files](H502.md) now tell, as they do after a crash and a restart that no node saw.

Where they are gone or may not be read, the server shows all that a reset does, and `LOST` is the answer that is never a wrong row.

## Cost
None.

## Test
`TestARestartThatFindsNoStatisticsLosesNothing` and `TestACrashInANewSegmentAndARestartThatNoNodeSawLoseNothing` fail without the fixes. The latter is expected to once a segment is deleted or overwritten.

## The open cases, as users meet them
A crash and a restart with no write and no node between them pass for `pg_resetwal`, and earlier tokens get `LOST`, if a segment of the WAL since the last token has been deleted or overwritten. So does a stop with too little disk to save the statistics, if the WAL is archived and no write follows before a checkpoint. Without a superuser's set-up, any new segment is enough.
