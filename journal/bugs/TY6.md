# TY6: No LOST once the shard that lost the write is removed (partly open)

## Found by
An independent tester (a model).

## How it showed
A failover lost a write. The shard's buckets were then moved, and it was taken out of `shards`. From then on the session got the older row with no `LOST`.

## Cause
What nodes knew of the shard's runs went with the shard, and a part of no shard was never lost.

## Fix
A node keeps its last view of each of the last 64 shards that it saw leave. A part that this shows to be lost stays in its token until it has been reported. [UD2](UD2.md) extends that to runs which the node never saw.

**Still open:** a node that starts after the removal. A fix is left to try: etcd's record of the shard's past could be kept and read, though it has only the runs before the last.

## Cost
Such a part without a key is reported on the next read of any key.

## Test
`TestALossIsReportedAfterItsShardHasBeenRemoved` fails without the fix, and its last step is expected to fail. The tester's script gets `LOST` now.
