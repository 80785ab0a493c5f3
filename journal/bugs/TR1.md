# TR1: a row that left its owner for a wrong shard was forgotten at a restart

## Found by
An independent tester (a model).

## How it showed
A row was deleted on its owner and written to another shard. After a rolling restart it read as absent.

## Cause
It passed for a late copy, and those were only in a node's memory.

## Fix
A late copy is recorded in etcd too, marked so that it refuses only its own key. A node that did not see the deletion finds the owner without the row, and records it as misplaced.
A table's record is ended or replaced no sooner than 10 s after its last change but one, since a busy copy had rewritten it 76 times in a minute.

## Cost
After a restart a late copy refuses its table's absences until it goes. A refusal that recurs can last 10 s longer. The record still names one row for each shard and table.

## Test
That mechanism is [deleted](../confined-rows.md). The history is now in `TestAShardTakesNoRowOfAnothersBucketThoughNoNodeRuns` and `TestAbsencesAreRefusedUntilAShardConfinesItsTableAgain`.
