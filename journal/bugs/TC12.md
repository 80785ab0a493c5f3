# TC12: a move's copy could make nodes refuse a table's absent rows until the take

## Found by
An independent tester (a model).

## How it showed
The last row of a copy had since been deleted on the old shard. Nodes took that for wrong routing.

## Cause
They kept one such row for each table, and its absence on the owner was the whole proof.

## Fix
They keep the last 16 and ask for one a second. One that the owner has clears those of its commit, and the earlier ones of its bucket. Clearing the whole bucket was tried first, and hid rows that were misplaced just after a copy.

## Cost
The refusal still lasts until a copied row is found, usually a second.

## Test
That mechanism is [deleted](../confined-rows.md). The history is now in `TestALateCopyOfDeletedRowsCausesNoRefusal`.
