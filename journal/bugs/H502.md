# H502: No `LOST` after a reset of the log that no node saw (partly open)

## Found by
An independent tester (a model), on real processes.

## How it showed
A write fell in a checkpoint, which saved its record and not its row. After a crash, `pg_resetwal`, a single-user session and a start, its token got the older row.

## Cause
[The reset's sign](reset-log.md) lasts for one run. The notes showed an unseen recovery, but a record overruled that.

## Fix
An unseen recovery counts as a reset if the log goes on in a later segment.

If the first run after the reset crashes unseen too, the database is that of one plain crash. Only `LOST` after most crashes would report that.

## Cost
A needless `LOST`, also for recorded tokens, after a crash and a restart with no write and no node between them, if the log has entered another segment.

## Test
`TestARecordIsNoProofAfterWhatMayHaveBeenAResetOfTheLog` fails without the fix. Its second crash is expected to fail.
