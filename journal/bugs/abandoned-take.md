# abandoned-take: No `LOST` for a write on a shard whose take no node had seen (partly open)

## Found by
`TestAWriteThatWasLostWithATakeIsReportedAfterTheMoveIsAbandoned`, which failed once on a crowded machine.

## How it showed
A shard took a bucket, took writes and was restored, all between two probes. The old shard seized the bucket back. The writers read the older row before the restored shard had answered again.

## Cause
A read waits for the shard of a token's write if the key may have come from there since, which was judged by a higher epoch. The take and the seizure each follow the same release, and so had the same one.

## Fix
An equal epoch counts too, if the node has not seen the writer's shard reach it.

**Still open.** If that shard's epoch was higher, from other moves, the read does not wait. Waiting on every bucket that has ever moved would close that, but would refuse more reads on a node that starts while a shard is down. That was not tried.

## Cost
While a shard is silent, a session that wrote there waits for keys whose bucket last moved at that very epoch.

## Test
`TestAReadWaitsForAShardWhoseUnseenTakeWasAbandoned` fails without the fix. Its last step is expected to fail.
