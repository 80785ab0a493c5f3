# UE2: a session went back behind a row once the last replica was removed (partly open)

## Found by
An independent tester (a model).

## How it showed
A primary had flushed a commit and did not show it, since it waited for a standby or its backend was paused. A session read it from the replica.
That replica was then removed from `members`, and the session got the row from before the commit.

## Cause
A fill from a shard's only member counted as fresh as now, although the shard had just had a replica.

## Fix
A keeper of a lone primary notes the writers that are open at its first probe. Until they have ended, it fills only the tables that the stream or the primary's locks show to be free of them.
It does so if the shard is known to have had a replica, from the node's own time or from etcd's census, or if the primary's commits wait for a standby that is missing.

**Still open.** A node that starts after the removal knows of no replica if it has no etcd, or etcd's census has been replaced by then. If the commit is stalled by something else than a missing standby, it serves the older row.
To be careful at every start would close that, but would refuse a primary that never had a replica beside any open transaction. A lasting record that the shard had a replica is left to try.
A commit that stalls only after the new keeper's first probe, while a keeper with the old list still fills from a replica that was not marked out, is not covered either. That was not reproduced.

## Cost
On such a shard, a keeper that starts beside an open transaction refuses the tables that it has changed until it ends, and reads `pg_locks` meanwhile. A node remembers a replica until it restarts.

## Test
`TestAPrimaryIsNotReadBehindWhatARemovedReplicaHasShown` fails without the fix. `TestAPrimaryThatNeverHadAReplicaServesWhatAnOpenTransactionHasChanged` guards the other side.
`TestANodeThatStartsAfterTheLastReplicaWasRemovedKeepsToWhatItHadShown` is expected to fail.
