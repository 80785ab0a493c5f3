# W602: A node that restarted across a rollback with memory forgot it (mostly open)

## Found by
An independent tester (a model), on real processes.

## How it showed
The new node gave `LOST` while the log was short, and the older row once it had grown.

## Cause
It did not compare the run with etcd's account of the same run.

## Fix
A run that holds less than its account, once it has answered anew, counts as [rolled back](rolled-back-token.md). The account is not written as the log grows, so this misses a rollback to after it, and the tester's script still shows the bug.
To remember a token that lay past the log would let one made-up token give all writers `LOST`.

## Cost
None.

## Test
`TestANodeThatStartsFindsARollbackByTheAccount` fails without the fix. `TestAWriteThatARollbackWithMemoryDiscardedIsReported` is expected to for a new node.
