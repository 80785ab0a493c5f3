# O901: A former owner seized its bucket back with older rows, and its sessions got no LOST

## Found by
An independent tester (a model), on real processes.

## How it showed
A bucket moved from shard 0 to shard 1, and its rows were deleted on shard 0. Shard 1 was lost, and shard 0 seized the bucket with a backup's rows. Sessions that had written on shard 0 before the move read the older rows with no error.

## Cause
[The trail of receipts](../receipts.md) went through any release that its own shard had seized back. That is right only for an abandoned move.

## Fix
`freshet.seize` compares each bucket that the shard has released with that release's digest. If they differ, it records a take with a blank receipt at the next epoch.
The trail ends there, so the release is not carried. Nodes and `rollout` needed no change.

| Option | Verdict |
| --- | --- |
| Condemn a shard's tokens after each of its own seizures | Every abandoned move would give `LOST`. |
| Have the nodes remember that another shard took the bucket | They may not have seen it, and a take does not say that the rows were deleted. |
| Go by the epoch that the operator passes | It can be left out. Kept for `freshet.check_rows = off`, at the release or at the seizure: an epoch after the release's counts as other rows. |
| **Compare the rows** | Chosen. |

The blank take follows the release directly, and does not have the seizure's epoch. A node then needs to hear only that shard. Otherwise it would wait for all, among them the one that is lost.

## Cost
To abandon a move after step 4 now reads the cached tables, as the release did, while the buckets have no owner.
A seizure never fails for that. If the tables cannot be read, or have gained a column or been split since the release, sessions that wrote to the buckets get one needless `LOST`.

## Test
`TestASeizureRecordsWhetherItHasTheRowsOfItsShardsRelease` and `TestAFormerOwnerThatSeizesABucketWithOlderRowsReportsItsOwnWrites`. `TestAMoveThatIsAbandonedLosesNothing` shows the other side.
