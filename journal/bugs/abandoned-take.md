# abandoned-take: No `LOST` for a write on a shard whose take no node had seen

## Found by
`TestAWriteThatWasLostWithATakeIsReportedAfterTheMoveIsAbandoned`, which failed once on a crowded machine.

## How it showed
A shard took a bucket, took writes and was restored, all between two probes. The old shard seized the bucket back. The writers read the older row before the restored shard had answered again.

## Cause
A read waits for the shard of a token's write if the key may have come from there since, which was judged by a higher epoch. The take and the seizure each follow the same release, and so had the same one.

## Fix
Any epoch counts that the node has not seen the writer's shard reach, for a bucket that has ever moved. Our first fix counted only an equal one, and missed a shard that other moves had taken higher.

## Cost
While a shard is silent, a session that wrote there at such an epoch waits for the keys of moved buckets that its token covers. For a node that started since, that is any epoch.

## Test
`TestAReadWaitsForAShardWhoseUnseenTakeWasAbandoned` fails without the fix.
