# Y402: A silent primary added 2 s to each query of a replica

## Found by
An independent tester (a model).

## How it showed
Every read waited that long, even at a share of 0.

## Cause
[The question after a query](query-only-loss.md) was skipped only while an earlier one was still open.

## Fix
After a failed one, a read waits 50 ms for the next.

## Cost
None.

## Test
`TestOnlyTheFirstQueryWaitsForASilentPrimary`.
