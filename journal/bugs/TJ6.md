# TJ6: The recipe for a lost shard's buckets does not end the refusals

## Found by
An independent tester (a model).

## How it showed
A lost shard's buckets were seized on another, and the nodes restarted one at a time. Some still refused them as owned by two shards.
After a stop of all nodes plain reads worked, but a session that had written on the lost shard was refused in place of `LOST`. No answer was wrong.

## Cause
`reroute` counts a shard's last claim however long it has been silent. A restarted node gets that claim from the keepers. `fateFor` waits for news of the shard on which the session wrote.

## Fix
The last claim of a shard that has been silent for 2 s longer than another no longer contests a bucket. It puts the other claim in doubt, as it would on a node that had just started, unless that has
a higher epoch and is confirmed or has been served. `freshet status` prints the remedy. If the shard answers again, the bucket is contested again.

The session was still refused, since to a node a seizure looked like a confirmed take whose release it had missed. A first `LOST` for it failed the simulator's "a node hears of a move but not of the failover before it".
Now the shard [records which it was](../runs.md), and the session gets `LOST`. So it does once a shard that was last seen silent with its buckets has been removed.

## Cost
The alarm is needless if the seized copy had the write. A node that starts while the old shard is down waits 2 s for it first.

## Test
`TestALostShardsBucketsAreServedOnceTheyAreSeized`, `TestAWriteThatASeizureLeftBehindIsReportedThoughItsShardThenReleasesTheBucket`, `TestAMoveThatIsAbandonedLosesNothing` and `TestOnlyAConfirmedHigherClaimOutranksASilentShards`.
