# TH5: Undoing a restore was taken for a restart, and the restored log's rows stayed cached

## Found by
An independent tester (a model).

## How it showed
The primary was restored, took writes, and got its own disk back. A replica that had been cut off throughout reconnected just then. Plain and strict reads gave the rows of the restored run.

## Cause
Any replica that ran through a restart was its witness, at the position that it reached afterwards. This one had never had the restored run's log.

## Fix
That of [TH6](TH6.md). A replica that was not verified for the earlier run has inherited nothing of it.

## Cost
The shard is emptied if the primary restarts before any replica has been verified.

## Test
`TestAReplicaThatNeverFollowedARestoreInheritsNothingOfIt` and `TestAReplicaThatCaughtUpOnlyAfterARestartSavesNoEntry`. The tester's case holds now.
