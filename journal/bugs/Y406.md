# Y406: A replica shows a discarded write after the failover (open)

## Found by
An independent tester (a model).

## How it showed
A session read it from a replica that was ahead of the promoted one, and then got the older row from the primary, with no error.

## Cause
The new primary's position stands for the query, whose answer was of the old log. `rollout` has no connection to the replica.

## Fix
None. These were thought through, and not built:

- Sending all of the shard's queries to its primary for `MaxLag` after a failover. That is a stampede on a new primary, and such a replica stays on the old log until it is rebuilt.
- Giving those queries a position past the old log's end. Every session that read a replica then would get `ErrWriteLost`.

## Cost
None.

## Test
`TestASessionThatSawALostWriteOnAReplicaAfterTheFailoverIsTold` is expected to fail.
