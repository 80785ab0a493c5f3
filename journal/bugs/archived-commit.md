# archived-commit: a row's upper bound missed a commit that was replayed from an archive (open in part)

## Found by
A review (a model).

## How it showed
A replica had replayed all that it had received, and lost its stream. The next record, a commit, came through `restore_command`. A fill gave the new row with the position from before the commit,
in 3 runs of 3 on real servers. A session's token would name that position, so another node could give it the old row. That last step was not played.

## Cause
A commit shows just before the replay LSN moves past it, and long before if it drops tables. `ReplicaUpper` allowed for that only if the receive LSN differed from the replay LSN. Log from an archive does not move the receive LSN.

## Fix
On a replica with a `restore_command` and no receiver, the bounds of fills and probes lie one byte past the replay LSN.

Every such replica looks like that while its primary is dead, and then no log reaches that byte. Strict misses would be refused, and the promotion would drop all rows that were loaded meanwhile.
So the keeper asks the members after the fill, and takes the byte back if none that answers has more log (`keeper/archived.go`).

**Still open:** the primary does not answer, no replica has received the commit, and its replay lasts from the fill until after the next probe. The role cannot see whether replay is under way.
A function of the set-up could show it the start-up process's wait event. That has not been tried.

## Cost
Under `quorum`, a miss from such a replica waits for one round of probes.

## Test
`TestAReplicasUpperBoundCoversACommitFromAnArchive` failed before. `TestAFillsBoundCoversAnArchivedCommitIfThereIsLogForOne` and `TestReplicasWithAnArchiveServeStrictMissesWhileThePrimaryIsDead` cover the byte that is taken back.
`TestAFillsBoundCoversACommitThatOnlyTheArchiveShows` is expected to fail. The probe's bound has no test of its own.
