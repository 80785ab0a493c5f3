# N36: a restored shard's old claim was served after a node's restart

## Found by
An independent tester (a model).

## How it showed
A bucket moved, and its old shard was restored to before that. A node that then started while the new shard was down served the old rows.

## Cause
Routes came only from the shards that the node had heard.

## Fix
Nodes keep each bucket's last served claim, latest claim and latest release, joined through etcd. A lone claim is refused if it is older than its shard's release, or if a shard that may still hold the bucket is unheard.
With no memory, a node needs to hear every shard, or the claimant's record that its primary has not restarted since its set-up or `freshet.confirm()`.

The first version held every remembered release against every claim. The simulator showed that to refuse a bucket for good, when a failover undid two releases and they were repeated in the other order.

A move and a restore while no node ran look like a plain restart of the old shard. So the nodes also record the last run of each shard that they followed.
A node that finds another run refuses that shard until it has heard all the others, or `freshet.confirm()` is called.

A running node that is frozen or cut off through both is no better off. So a node has followed a shard into a new run only if that continues the log, and the shard was heard in the last 2 s.
Otherwise the shard is withheld until every other has been heard since, another node has recorded that run, or `freshet.confirm()` is called. Its entries are kept meanwhile,
since in a healthy cluster that lasts one poll, and taking its routes away would have emptied the cache at every slow failover.

## Cost
A lone node that starts while a shard is down refuses the shards that have restarted since their set-up, until `freshet.confirm()`. After a restore to before a move, or a failover that undoes a release, the bucket waits for the operator.
If the nodes and the primaries all restart and one shard stays down, every other shard needs `freshet.confirm()`.
A running node does the same to a shard that is unheard for 2 s across a restart or failover, while another is down (see TR9). With all shards up, reads resume up to a poll later.
One more record in etcd, and one more table in schema `freshet`.

## Test
`TestARestoredShardsOldClaimIsNotServedWhileTheOwnerIsDown`, which got the old row without the check, with and without etcd, and `TestOnlyABucketInDoubtIsRefusedWhileAShardIsUnheard`.
`TestAMoveAndARestoreThatNoNodeSawAreNoticed` got the old row without the record of runs, and `TestARunThatNoNodeFollowedIsInDoubtWhileAShardIsUnheard` checks that rule.
`TestAMoveAndARestoreWhileTheNodesWereFrozenAreNoticed` got the old row without the last rule, which `TestARunThatARunningNodeMissedIsWithheldUntilEveryShardHasBeenHeardSince` also checks. The simulator has the memory, but its restores still undo no move.
