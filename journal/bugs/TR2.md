# TR2: a misplaced row's record was erased while its table could not be routed

## Found by
An independent tester (a model).

## How it showed
The table was taken out of `tables` and put back, or nodes restarted while it had no primary key. The row then read as absent.

## Cause
A key that could not be routed was forgotten, and a forgotten row counted as gone.

## Fix
Such a row is kept until its table can be routed again. The recorded row is never forgotten to make room. A node also asks the owner for a recorded row while the shard that had it is unheard, so putting it in its place ends the refusal though that shard is lost.

## Cost
None.

## Test
That mechanism is [deleted](../confined-rows.md). The history is now in `TestAShardTakesNoRowOfAnothersBucketThoughNoNodeRuns` and `TestAbsencesAreRefusedUntilAShardConfinesItsTableAgain`.
