# X403: With no node, caching another table gives `ErrWriteLost`

## Found by
An independent tester (a model).

## How it showed
At a share of 0, with the node down, a second table was listed and set up. A writer and a reader of the first table each got `ErrWriteLost` once, in 2 runs of 2. Neither did with the node up, or at def741c.

## Cause
By reading: since the fix of [Y403](Y403.md), `runSQL` sums the oids of all cached tables, so one more counts as a restored dump.

## Fix
The sum is gone. [The database says](nodeless-seizure.md) where a table was restored.

## Cost
None of its own.

## Test
`TestAtZeroCachingAnotherTableWithNoNodeIsNoLoss`.
