# UE2: a session went back behind a row once the last replica was removed

## Found by
An independent tester (a model). A review (a model) suspected the case of a reload, which was then reproduced.

## How it showed
A primary had flushed a commit and did not show it, since it waited for a standby or its backend was paused. A session read it from the replica.
That replica was then removed from `members`, and the session got the row from before the commit.

It also showed on nodes that started after the removal. And on two nodes, if the commit stalled 0.5 or 1.5 s after the reload, while the second keeper still read the replica: about 180 reads went back in each of two runs.

## Cause
A fill from a shard's only member counted as fresh as now, although the shard had just had a replica.

## Fix
Every keeper of a lone primary notes the writers that are open at its first probe. It fills a table only once the stream or the primary's locks show it to be free of them, or they are seen not to be committing.
[stalled-commits.md](../stalled-commits.md) says how that is seen.

While a former list of members in etcd has the replica, and for 6 s more, the primary counts as one that has replicas, and the writers are noted only afterwards.

The first fix was careful only on a shard that etcd knew to have had a replica, since the keeper could not tell an idle transaction from a stalled commit. That left a node without etcd wrong, and caused [UN5](UN5.md).

## Cost
A keeper that starts beside an open writer reads `pg_locks` until that has ended or been cleared. What it cannot clear has its tables refused, also on a primary that never had a replica ([TW1](TW1.md)).

## Test
`TestANodeThatStartsAfterTheLastReplicaWasRemovedKeepsToWhatItHadShown`, which has no etcd, got the older row before. `TestAPrimaryIsNotReadBehindWhatARemovedReplicaHasShown` and
`TestALonePrimaryIsNotReadBehindARemovedReplicaThatAnotherKeeperStillReads` cover a reload.
