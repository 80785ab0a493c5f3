# TC10: `take` vouched for a copy that its own transaction had yet to commit

## Found by
An independent tester (a model).

## How it showed
The copy and the take were one transaction, step 6 ran, and a failover lost that commit. The rows were on neither shard.

## Cause
The scan saw the transaction's own rows, and the wait for the replicas came before their commit.

## Fix
A take fails in a transaction that has written, unless its commit waits for the replicas. That is checked again at the commit.

## Cost
With asynchronous replicas, a script must commit between its copy and its take.

## Test
`TestATakeDoesNotVouchForRowsThatItsOwnCommitCouldLose`. Without the fix the take succeeded.
