# TY6: No LOST once the shard that lost the write is removed

## Found by
An independent tester (a model).

## How it showed
A failover lost a write. The shard's buckets were then moved, and it was taken out of `shards`. From then on the session got the older row with no `LOST`.

## Cause
What nodes knew of the shard's runs went with the shard, and a part of no shard was never lost.

## Fix
A node keeps its last account of each shard that it saw leave. A part that this shows to be lost stays in its token until it has been reported. [UD2](UD2.md) extends that to runs which the node never saw.

For later nodes, etcd keeps that account under `past/remains/SHARD/BADGE`, so a shard that takes the number does not replace it. Any node that sees the removal writes its own, unless etcd has one that saw more.

Once a seized shard was removed, the session got the older row if all nodes had restarted since it died, or if it had answered until its removal. Now the heir [records the seizure](../runs.md), and no account is needed for that.

A node without etcd still forgets at its restart what a properly emptied shard had lost. That is part of [K4](K4.md).

## Cost
Such a part without a key is reported on the next read of any key. Each removed shard leaves a record in etcd.
If a shard is moved properly while no node can hear it, and then removed, the sessions whose tokens name it get one needless `LOST`.
After a seizure, a node without etcd cannot tell a removed shard's token from that of another store with more shards, and reports both on the seized keys.

## Test
`TestALossIsReportedAfterItsShardHasBeenRemoved`, `TestNodesThatStartAfterAShardsRemovalReportWhatItHadLost`, `TestAWriteOnASeizedShardIsNotPassedOverOnceThatIsRemoved` and `TestAWriteOnASeizedShardThatAnswersUntilItsRemovalIsNotPassedOver`.
