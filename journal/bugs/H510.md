# H510: No `LOST` for a database that was replaced while no node ran

## Found by
An independent tester (a model), on real processes.

## How it showed
With the nodes stopped, a database was dropped, restored without schema `freshet`, and set up again. A recorded token got the older row.

## Cause
The new set-up has a new badge. etcd's account then counted only if the server had started since, by a comparison of two machines' clocks. Otherwise its tokens passed for another store's.

## Fix
The last account under the shard's number always counts, as what a running node knows does. A node with no etcd has none, and still takes such tokens for another store's.

## Cost
If a `url` had led to another store by mistake, that store's tokens get `LOST` here once it is corrected.

## Test
Two cases of `TestANodeThatStartsJudgesByTheAccount`. One of them used to assert the opposite.
