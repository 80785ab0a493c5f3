# Y408: Nodes that refused a shard stopped its queries at a share of 0

## Found by
An independent tester (a model).

## How it showed
After a clean restart, every query of an earlier reader was refused for as long as the node was.

## Cause
[The position of a query](query-only-loss.md) awaited the nodes' verdict, and only their absence let a session go on.

## Fix
At 0, a reader goes on after a restart unless the nodes report a loss. For writes, and after a failover, 10 s of refusals count as their absence.

## Cost
A session can then get `ErrWriteLost` once though nothing was lost.

## Test
`TestAtZeroASessionDoesNotWaitForEverForNodesThatRefuse`.
