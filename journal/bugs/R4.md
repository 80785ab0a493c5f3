# R4: restarts beside an open transaction left a shard with no stream

## Found by
An independent tester (a model).

## How it showed
17 to 37% of reads were refused until the commit, and `/readyz` passed.

## Cause
A new slot waits for open transactions.

## Fix
In 8e69c2d. A keeper copies the other's slot.

## Cost
Copies brought a bug of their own, [TA2](TA2.md).

## Test
`TestRestartsBesideAnOpenTransactionCostNoEntry`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it.
