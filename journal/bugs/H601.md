# H601: No `LOST` for a read from a run that wrote nothing

## Found by
An independent tester (a model), on real processes.

## How it showed
A session read a row just after a restart. A backup from before that row was restored, written to and restarted out of the nodes' reach. The session got the older row.

## Cause
A watched run with no write has no note, and its readers were kept, since they saw the rows that it began with. Nothing asked whether those had survived.

## Fix
Nodes remember which note was the last before each run. A run with no note is cut short if that note is gone, or the next one begins before the run did, or shows a recovery that no node saw.

The tester's script still showed it, since its token lay at a page's end. That is spared where a crash may have torn a record, and was also spared far past any cut by the notes.

## Cost
Such a reader now gets a needless `LOST` after a crash and a restart with no node between them.

## Test
`TestAnIdleRunsReaderIsKeptOnlyWithTheLogThatItBeganWith` and `TestAPagesEndIsNotSparedPastWhatTheNotesShow` fail without their fixes.
