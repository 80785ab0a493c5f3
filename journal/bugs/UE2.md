# UE2: a session went back behind a row once the last replica was removed (open without etcd)

## Found by
An independent tester (a model). A review (a model) suspected the case of a reload, which was then reproduced.

## How it showed
A primary had flushed a commit and did not show it, since it waited for a standby or its backend was paused. A session read it from the replica.
That replica was then removed from `members`, and the session got the row from before the commit.

It also showed on nodes that started after the removal. And on two nodes, if the commit stalled 0.5 or 1.5 s after the reload, while the second keeper still read the replica: about 180 reads went back in each of two runs.

## Cause
A fill from a shard's only member counted as fresh as now, although the shard had just had a replica.

## Fix
A keeper of a lone primary notes the writers that are open at its first probe. Until they have ended, it fills only the tables that the stream or the primary's locks show to be free of them.
It does so if the shard is known to have had a replica, or if the primary's commits wait for a standby that is missing. etcd's record of the settings lists such shards, from the transaction that removes the replica.

While another keeper may still read the replica, the primary counts as one that has replicas, and the writers are noted only afterwards. That lasts until 6 s after etcd has dropped the former roster or, among several nodes, after the keeper's start.

`freshet status` sent this refusal to `freshet doctor`, which does not look at transactions. It now says where to find the transaction, also for [TW1](TW1.md).

**Still open.** A node without etcd that starts after the removal knows of no replica. If the commit is stalled by something else than a missing standby, it serves the older row.
Being careful at every start was built and run. A lone primary that never had a replica then refused a table for as long as an idle transaction that had changed it stayed open,
and `TestAPrimaryThatNeverHadAReplicaServesWhatAnOpenTransactionHasChanged` failed. That would meet the simplest set-up at any restart beside a batch job, so it was not kept.
The keeper's role cannot tell such a transaction from a stalled commit, since `pg_stat_activity` hides other roles' states from it.

## Cost
On a shard that has had a replica, a keeper that starts beside an open transaction refuses the tables that it has changed until it ends, and reads `pg_locks` meanwhile.
For the keeper's first 6 s, or about 10 s after the removal, a fill needs a proof, as on a shard whose replicas are marked out. The record of the settings gains the optional field `shrunk`.

## Test
`TestAPrimaryIsNotReadBehindWhatARemovedReplicaHasShown`, `TestNodesThatStartAfterTheLastReplicaWasRemovedLearnOfItFromEtcd` and `TestALonePrimaryIsNotReadBehindARemovedReplicaThatAnotherKeeperStillReads` fail without their fixes.
`TestANodeThatStartsAfterTheLastReplicaWasRemovedKeepsToWhatItHadShown`, which has no etcd, is expected to fail.
