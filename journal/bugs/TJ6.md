# TJ6: The recipe for a lost shard's buckets does not end the refusals (partly open)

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

**What remains (open):** the session is refused, and is told to start anew. `LOST` for it was built: the record of owners kept who was replaced with no release seen, and a part of that shard
was lost on those keys while it stayed silent. That worked on real servers, but the simulator's "a node hears of a move but not of the failover before it" got a false `LOST`.
To a node, a seizure looks like a confirmed take whose release it missed. The shard would have to record which it was, in a new table. That was not built.

## Cost
None.

## Test
`TestALostShardsBucketsAreServedOnceTheyAreSeized`, whose last step is expected to fail, and `TestOnlyAConfirmedHigherClaimOutranksASilentShards`.
