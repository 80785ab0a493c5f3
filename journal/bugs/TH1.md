# TH1: the refusal for a misplaced row outlasted the row, for ever

## Found by
An independent tester (a model).

## How it showed
The row went by `TRUNCATE`, in a very large transaction, in a gap of the stream, or after its slot had passed to another node. The table's absences stayed refused.

## Cause
A node forgot such a row only when its feed named that key again, and asked only the owner about it.

## Fix
Unless the owner has the row, the node also reads it on the shard that streamed it, and forgets it if a later snapshot lacks it. A fill has a new outcome for that, `Vacant`.
Forgetting rows at each gap would have been simpler, but would have called them absent while they were still there.

## Cost
One more origin read a second for each table and shard, while there is such a row. The 16 remembered rows are cleared at one a second.

## Test
That mechanism is [deleted](../confined-rows.md). The history is now in `TestAShardTakesNoRowOfAnothersBucketThoughNoNodeRuns` and `TestAbsencesAreRefusedUntilAShardConfinesItsTableAgain`.
