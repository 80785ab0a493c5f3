# R901: A quorum refused all misses once a commit had waited for 20 s (open for new streams)

## Found by
An independent tester (a model), on real processes.

## How it showed
Commits waited for both replicas, and one of them died. Misses of other keys were answered for 20 s after the next write, and then none was.

## Cause
A fill past the secure position is released if the log shows no change to its key since then. The log forgot the waiting commit after `logAge`, and could then show that of no key.

## Fix
Age alone no longer drops a commit that is not yet secure and certain (`Reader.unchangedFrom`). The limits on memory apply as before.

## Cost
The log holds the waiting commits' keys for longer. Nothing is added to a hit, a miss or a commit.

## What is left
A stream that starts while the commit waits does not have it either, nor does a log that has had to drop it for lack of memory. That keeper then releases no fill until the replica is back or the list is changed. `TestMissesGoOnWithStreamsThatBeganAfterAWaitingCommit` shows the first case, and is expected to fail.

No fix was tried. A scout could read from the secure position to the log's start, but only nodes ask for such gaps, and `UnchangedSince` does not take a scout's word there.

## Test
`TestMissesGoOnWhileACommitWaitsForLongerThanTheLogIsKept` served 9 of 510 misses before, and 450 after.
