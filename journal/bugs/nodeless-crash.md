# nodeless-crash: With no node, a crash gives readers `ErrWriteLost` (open)

## Found by
The model that fixed [nodeless-seizure](nodeless-seizure.md), of which it is a cost.

## How it showed
At a share of 0 with no node, a session queried a row, and its primary crashed. Its next query got `ErrWriteLost`, once. A writer's did not.

## Cause
A query's position has no record, so the crash looks like [that of a restored copy](K4.md).

## Fix
None. To take the primary's word would give that copy's older row. To record each query's position would take a transaction id for each.

## Test
`TestWithNoNodeACrashIsNoLoss` is expected to fail.
