# H704: No `LOST` after all shards were restored to before a bucket's first move

## Found by
An independent tester (a model), on real processes.

## How it showed
A bucket moved, and a session wrote to it on its new shard. Both shards were restored to before the move, and a node with no etcd was restarted. The session got the older row. def741c has it too.

## Cause
A part of another shard was passed over for a bucket that had never moved, and the restore had wiped out the move.

## Fix
A lost or doubtful part counts there too, if its shard had seen a move by then, and it names the key or has a higher epoch than that shard now shows.
A shard that the node has not heard shows no epoch. To count that as a lower one would make reads of other shards wait for it.
A part with no key is still passed over if the restored shard has since reached its epoch by other moves. It is then reported at the first read on that shard.

## Cost
After a failover that discards a move, a token for that whole shard can get its `LOST` at a key of another.

## Test
`TestARestoreOfAllShardsToBeforeABucketsFirstMoveIsReported` got the older row without the fix.
