# H408: A quorum never served after a restore to before its failover

## Found by
An independent tester (a model), on real processes.

## How it showed
Every read was refused with "the stream is behind", until the new log had passed the old fork. def741c served.

## Cause
A keeper that went back to an earlier timeline kept its positions up to the fork, though the restored log ended before it. Since [P201](P201.md), each proof covers one of them.

## Fix
A keeper keeps positions only into a history that continues its own.

## Cost
None.

## Test
`TestNothingOfARestoredLogIsSecureForLyingBeforeAnOldFork`, which failed before. A test that restored all members' disks on real servers passed without the fix, and was dropped.
