# W502: A reader got `LOST` after a clean restart

## Found by
An independent tester (a model), on real processes. [D208](D208.md)'s second fix had caused it.

## How it showed
A session missed while a quorum's primary was stopped, and got `LOST` once it had started.

## Cause
A run that follows a clean stop counts from the start of the shutdown's checkpoint. Replicas replay that record, so a reader's position was its end. The simulator's servers only ever crash.

## Fix
A read at just that record's end counts as one at its start, if the next run began with no recovery. After a recovery those bytes could have held a lost write.
That first fix missed a replica that has received the record and not replayed it, whose bound is one byte into it. On a crowded machine the test under load then failed 11 times in about 40 runs, and none of 30 once that counted too.
With crashes in place of the stops it failed 3 times, again by a bound one byte past the log. That byte is now spared unless log is known to be discarded there, as in def741c.

## Cost
One more field for each run, which def741c ignores.

## Test
`TestAReadAtTheEndOfAShutdownsCheckpointIsKept` and `TestASessionThatMissedWhileItsPrimaryWasDownLosesNothing` fail without the fix. `TestReadersLoseNothingThroughRestartsUnderLoad` adds writers and many readers.
