# C911: a query hid a restore of the store to before a move

## Found by
An independent tester (a model).

## How it showed
A bucket moved to shard 1, where sessions wrote. Both shards were restored to before the move. `GetOn` gave the older row with no `ErrWriteLost`, while a node reported the loss.

## Cause
`rollout` called a part of another shard unrelated to a key that seems never to have moved, before it asked whether that shard still has the part. The nodes have a rule for this ([O902](O902.md)), and `rollout` had no twin of it.

## Fix
Such a part is in doubt if it was made after a move on its shard, and that shard answers and does not keep it. `Get` and `List` share the rule.

## Cost
A query asks another shard's primary once about each new part of it, if that shard has had a move.

## Test
`TestAQueryHearsOfARestoreOfTheStoreToBeforeAMove`.
