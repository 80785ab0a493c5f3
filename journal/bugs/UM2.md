# UM2: a restarted node called rows absent that had left their owner for a wrong shard

## Found by
An independent tester (a model), who was asked to break the fixes of [TH7](TH7.md) and [UE1](UE1.md).

## How it showed
200 rows were deleted on their owner and inserted on another shard. After one node of three restarted, 68 read as absent. So did 61 of 200 rows that were committed during their bucket's release.

## Cause
Each row put only its own key in doubt, and only in the memory of the node that saw it. etcd names one row for each shard and table.

## Fix
The change that held up to 16,384 rows for [TH7](TH7.md) was undone. A node holds 16 for each table and shard again. More than that refuse the table's absences, which etcd records. So does any row that is written during a release ([UM4](UM4.md)).

A node that restarts still forgets up to 16 late copies of its own, apart from the one that etcd names. That is part of [K5](K5.md).

## Cost
A busy move whose copy stalls meets TH7 again.

## Test
That mechanism is [deleted](../confined-rows.md). The history is now in `TestAShardTakesNoRowOfAnothersBucketThoughNoNodeRuns` and `TestAbsencesAreRefusedUntilAShardConfinesItsTableAgain`.
