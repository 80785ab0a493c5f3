# etcd-election: misses wait for etcd's election when a member is lost too (open)

## Found by
The bench's `zone_loss`, when the zone had etcd's leader. In 127bfb3 a shard under `acks: primary` stopped altogether with a lost member.

## Cause
Under `acks: primary`, the record stands in for a silent member, both in a proof and in the right to spend the origin limit. Nobody can read it during an election, which takes 1 to 2 s with etcd's defaults.
Under `quorum`, a node that has missed both etcd and another node for 1.5 s may have been removed, and then spends only with every member's lock.

## What is left
Keepers now [keep their locks](../zones.md#an-election-in-etcd) meanwhile, so misses go on as soon as etcd does. To go on without it, a keeper would have to believe in the record for over 2 s and not 0.4.
Every failover's first fill would then wait that much longer. Failovers are the more common, so we did not try it.

## Test
Expected to fail: `TestMissesGoOnWhileAMemberIsLostAndEtcdElectsALeader`.
