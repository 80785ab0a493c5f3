# nodeless-crash: With no node, a crash gave readers `ErrWriteLost`

## Found by
The model that fixed [nodeless-seizure](nodeless-seizure.md), of which it was a cost.

## How it showed
At a share of 0 with no node, a session queried a row, and its primary crashed. Its next query got `ErrWriteLost`, once. A writer's did not.

## Cause
A query's position had no record, so the crash looked like [that of a restored copy](K4.md).

## Fix
While a process reaches no node, its queries wait for a call of `freshet.token`, whose record covers them. They share one call in 10 ms, and go on without it if it fails or takes over 250 ms.

A position with no record is [U302](U302.md)'s, as one from while nodes ran, or of a role that may not write, or has too weak a `synchronous_commit`.

To skip the record when only another record has been logged since was rejected. Their sizes do not tell a record's commit from another's.

## Cost
With no node, such a query takes up to 10 ms and a flush longer. Each process takes up to 100 transaction ids a second on each primary.

## Test
`TestWithNoNodeACrashIsNoLoss` was expected to fail, and passes.
