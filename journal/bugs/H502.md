# H502: No `LOST` after a reset of the log that no node saw (open where its file cannot be read)

## Found by
An independent tester (a model), on real processes.

## How it showed
A write fell in a checkpoint, which saved its record and not its row. After a crash, `pg_resetwal`, a single-user session and a start, its token got the older row.

## Cause
[The reset's sign](reset-log.md) lasts for one run. The notes showed an unseen recovery, but a record overruled that.

## Fix
An unseen recovery between two clean starts counts as a reset if the log goes on in a later segment. That missed a second crash, and a first run that made a note.

So each note now says what the log's own files showed. A reset begins a segment with a record that has none before it, and recovery keeps the last segment. The first run also notes its own sign, which needs no file. `rollout` goes by the same.

## Still open
The first run after the reset writes no cached row and crashes, and either the set-up's role may read no file, or the log has left that segment and lost it.
The database is then that of one plain crash in a later segment than its last token. To report both would give recorded tokens `LOST` after most power cuts.

## Cost
16 sequences. After a recovery, a run's first write lists `pg_wal`, and reads 56 bytes of each segment since the last note. That was not timed.
A needless `LOST` after a clean stop and a reset, if a crash or a promotion follows before any write. [H501](H501.md) has another.

## Test
`TestAResetOfTheLogIsReportedThoughNoNodeSawTheNextRun` and `TestARecordIsNoProofAfterWhatMayHaveBeenAResetOfTheLog` fail without their fixes. The latter's second crash is expected to fail.
