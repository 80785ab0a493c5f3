# Y409: A reader gets `ErrWriteLost` after a run that wrote nothing

## Found by
An independent tester (a model).

## How it showed
A session queried through `rollout`. Its primary and the one node, which had no etcd, then restarted cleanly.

## Cause
[The position of a query](query-only-loss.md) names a run, and the database notes only runs that write.

## Fix
`freshet.history()`, which gives a query's position, notes the run first. It cannot on a server that awaits its admission, or in a read-only transaction, so such a run can still leave a doubt.

## Cost
One local commit in each run that is queried before it writes.

## Test
`TestAQueryOfARunThatWroteNothingIsNotLostAtARestart`.
