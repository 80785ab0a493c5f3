# TY6: No LOST once the shard that lost the write is removed (partly open)

## Found by
An independent tester (a model).

## How it showed
A failover lost a write. The shard's buckets were then moved, and it was taken out of `shards`. From then on the session got the older row with no `LOST`.

## Cause
What nodes knew of the shard's runs went with the shard, and a part of no shard was never lost.

## Fix
A node keeps its last account of each shard that it saw leave. A part that this shows to be lost stays in its token until it has been reported. [UD2](UD2.md) extends that to runs which the node never saw.

For later nodes, etcd keeps that account under `past/remains/SHARD/BADGE`, so a shard that takes the number does not replace it. The first keeper writes it while the shard is emptied, since all nodes may be stopped
for the removal, and deletes it if the shard owns a bucket again. Any node that sees the removal writes its own, unless etcd has one with a later epoch, which it then takes instead.
The record under `past/SHARD` would not do: it does not say that the log was still the shard's when the buckets left.

A tester's lead also held on real servers: once a seized shard was removed, the refusal of [TJ6](TJ6.md) ended, and the session got the older row. The account now lists the buckets that a silent shard still owned,
and the refusal stays for those. `LOST` there would be false after a move whose release no node heard.

**Still open:**

- A node without etcd, which stores nothing.
- A shard that no node saw emptied or removed with knowledge of its log, as when all nodes restart after it died. An account from while it still owned buckets cannot stand in: the buckets may have been moved properly while the nodes were stopped.
- A seizure from a shard that answers until it is removed. That looks like a release that is late.

## Cost
Such a part without a key is reported on the next read of any key. Each removed shard leaves a record in etcd.
If a shard is moved properly while no node can hear it, and then removed, the sessions whose tokens name it stay refused on its keys.

## Test
`TestALossIsReportedAfterItsShardHasBeenRemoved` fails without the fix. The tester's script gets `LOST` now.
`TestNodesThatStartAfterAShardsRemovalReportWhatItHadLost` and `TestAWriteOnASeizedShardIsNotPassedOverOnceThatIsRemoved` fail without the record and the refusal.
The second has a case that is expected to fail, and so are `TestALoneNodeThatStartsAfterAShardsRemovalReportsWhatItHadLost` and `TestAWriteOnASeizedShardThatAnswersUntilItsRemovalIsNotPassedOver`.
