# archived-commit: a row's upper bound missed a commit that was replayed from an archive

## Found by
A review (a model).

## How it showed
A replica had replayed all that it had received, and lost its stream. The next record, a commit, came through `restore_command`. A fill gave the new row with the position from before the commit,
in 3 runs of 3 on real servers. A session's token would name that position, so another node could give it the old row. That was played later, with the primary dead and the start-up process stopped in that commit: 3 of 6 sessions went backwards.

## Cause
A commit shows just before the replay LSN moves past it, and long before if it drops tables. `ReplicaUpper` allowed for that only if the receive LSN differed from the replay LSN. Log from an archive does not move the receive LSN.

## Fix
On a replica with a `restore_command` and no receiver, the bounds of fills and probes lie one byte past the replay LSN.

Every such replica looks like that while its primary is dead, and then no log reaches that byte. Strict misses would be refused, and the promotion would drop all rows that were loaded meanwhile.
The first fix took the byte back if no member that answered had more log. That was wrong if only the archive had the commit.
Nor was it enough to keep the byte: two replicas give a proof that ends before the commit, and a newer proof satisfies any token.

So the row now waits (`keeper/archived.go`). It goes out with the byte once its replica has replayed that far, or, under `acks: primary`, once the primary has answered. It goes out without the byte if the primary has no more log,
or if the replica's replay was seen to wait between two records. The set-up's function `freshet.replay_rests` shows that, from the start-up process's wait event.

No signal was found that needs no right. By `xlogrecovery.c`, `pg_last_xact_replay_timestamp` moves only after the replay LSN. A snapshot needs an earlier one of the same position to compare with, which a new keeper lacks.

This left out a record that had been received in part: see [UO1](UO1.md).

## Cost
A miss from such a replica waits for one round of probes, and is refused while the replica stays in one record.
Under `quorum` with a set-up that lacks the function, it is refused unless the primary answers and has no more log, or replay moves on. The refusal and `freshet doctor` say to run the set-up.

## Test
`TestAReplicasUpperBoundCoversACommitFromAnArchive`, `TestAFillIsHeldBackWhileItMayShowACommitThatOnlyTheArchiveHas` and `TestAProbeTellsAReplicaThatRestsFromOneThatReplaysAnArchive` failed before.
`TestAFillsBoundCoversAnArchivedCommitIfThereIsLogForOne` and `TestReplicasWithAnArchiveServeStrictMissesWhileThePrimaryIsDead` cover the byte that is taken back.
On running servers (16 and 18), the stopped replica's rows are now refused, and hits go on.
