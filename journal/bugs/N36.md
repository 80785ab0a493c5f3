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

**Still open:** a move and a restore that no node saw, followed by a start while the new shard is down. The nodes then see exactly what they would after a plain restart of the old shard.
To refuse that would let one dead shard stop all the others after every power cut.

## Cost
A lone node that starts while a shard is down refuses the shards that have restarted since their set-up, until `freshet.confirm()`. After a restore to before a move, or a failover that undoes a release, the bucket waits for the operator.
One more record in etcd, and one more table in schema `freshet`.

## Test
`TestARestoredShardsOldClaimIsNotServedWhileTheOwnerIsDown`, which got the old row without the check, with and without etcd, and `TestOnlyABucketInDoubtIsRefusedWhileAShardIsUnheard`.
`TestAMoveAndARestoreThatNoNodeSawAreNoticed` shows what is open. The simulator has the memory, but its restores still undo no move.
