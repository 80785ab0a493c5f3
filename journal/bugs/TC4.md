# TC4: a move in the middle of the upgrade wrecked the new shard's epoch

## Found by
An independent tester (a model).

## How it showed
A receipt was passed to format 2's `take`, which used it as an epoch. No bucket could leave that shard afterwards.

## Cause
That function accepts any positive number.

## Fix
Receipts are negative.

## Cost
A move from a shard of format 3 to one of format 2 is refused until that one is set up too.

## Test
`TestAReceiptIsNotTakenForAnEpoch`, which failed without the fix.
