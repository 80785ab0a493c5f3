# Y409: A reader gets `ErrWriteLost` after a run that wrote nothing (open)

## Found by
An independent tester (a model).

## How it showed
A session queried through `rollout`. Its primary and the one node, which had no etcd, then restarted cleanly.

## Cause
[The position of a query](query-only-loss.md) names a run, and the database notes only runs that write.

## Fix
None. To take the primary's word for any restart would hide a restored snapshot.

## Cost
None.

## Test
`TestAQueryOfARunThatWroteNothingIsNotLostAtARestart` is expected to fail.
