# UM1: misplaced rows that their owner deleted a few seconds later read as absent

## Found by
An independent tester (a model), who was asked to break the fixes of [TH7](TH7.md) and [UE1](UE1.md).

## How it showed
100 rows were inserted on a wrong shard, one commit each, and deleted on their owner 4 s later. 86 of them read as absent.

## Cause
After 2 s a node forgot all but 16 unchecked rows, and did not note that it had. Once the owner deleted those 16, each put only its own key in doubt, and nothing stood for the others.

## Fix
The change that held up to 16,384 rows for [TH7](TH7.md) was undone. A node holds 16 for each table and shard again, and notes every overflow.

## Cost
A busy move whose copy stalls meets TH7 again.

## Test
That mechanism is [deleted](../confined-rows.md). The history is now in `TestAShardTakesNoRowOfAnothersBucketThoughNoNodeRuns` and `TestAbsencesAreRefusedUntilAShardConfinesItsTableAgain`.
