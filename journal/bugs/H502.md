# H502: No `LOST` after a reset of the log that no node saw (an assumption where its file cannot be read)

## Found by
An independent tester (a model), on real processes.

## How it showed
A write fell in a checkpoint, which saved its record and not its row. After a crash, `pg_resetwal`, a single-user session and a start, its token got the older row.

## Cause
[The reset's sign](reset-log.md) lasts for one run. The notes showed an unseen recovery, but a record overruled that.

## Fix
An unseen recovery between two clean starts counts as a reset if the log goes on in a later segment. That missed a second crash, and a first run that made a note.

So each note now says what the log's own files showed. A reset begins a segment with a record that has none before it, and recovery keeps the last segment. The first run also notes its own sign, which needs no file. `rollout` goes by the same.

## An attempt to break the proof
The rest was held to be impossible, as the server's traces are gone. A second reader (a model) looked for others.

| Trace | Result |
| --- | --- |
| The file that the log has left | **It falls.** A checkpoint only renames it, and its first record lasts until the log gets there. The note now reads each file's position from its header, and not from its name. That also ends some of [H501](H501.md)'s needless alarms. |
| That file, read by a scout | It would serve where scouts are allowed and the set-up was not a superuser's, and only while the log is in that file. Not built: recorded tokens would wait for it at ordinary failovers. |
| The next transaction id, which a reset takes from the last checkpoint | The unseen run gives the ids out again. So it does with the other counters of `pg_control`. |
| A second copy of the record on another page | A checkpoint that is cut short can have saved any set of pages. |
| Unlogged tables, which a reset does not empty | The second crash does. |
| A node's landmark | A reset deletes its file, as the recovery from a crash in a later file does. |

## What is assumed

| Nothing is lost | The write is lost |
| --- | --- |
| A run records a token, writes uncached tables into a later file, and crashes. | A run records a token, and crashes in a checkpoint that has saved the record and not the row. The log is reset. The next run writes uncached tables, and crashes. |

In both, a run recovers in that later file with the same notes. If the set-up's role may read no file, or the reset's has been deleted or overwritten, nothing else differs but the row, which a later write may have changed.
To report both would give recorded tokens `LOST` after most power cuts.

## Cost
16 sequences. After a recovery, a run's first write lists `pg_wal`, and reads 56 bytes of each file. That was not timed.
A needless `LOST` after a clean stop and a reset, if a crash or a promotion follows before any write. [H501](H501.md) has another.

## Test
`TestAResetOfTheLogIsReportedThoughNoNodeSawTheNextRun` and `TestARecordIsNoProofAfterWhatMayHaveBeenAResetOfTheLog` fail without their fixes, as does
`TestAResetOfTheLogIsReportedThoughTheNextRunLeftItsFileAndCrashed`. Its variant with a deleted file breaks the assumption.
