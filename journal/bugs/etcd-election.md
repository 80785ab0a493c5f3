# etcd-election: misses wait for etcd's election when a member is lost too (open)

## Found by
The bench's `zone_loss`, when the zone had etcd's leader. In 127bfb3 a shard under `acks: primary` stopped altogether with a lost member.

## Cause
Under `acks: primary`, the record stands in for a silent member, both in a proof and in the right to spend the origin limit. Nobody can read it during an election, which takes 1 to 2 s with etcd's defaults.
Under `quorum`, a node that has missed both etcd and another node for 1.5 s may have been removed, and then spends only with every member's lock.

## What is left
Keepers now [keep their locks](../zones.md#an-election-in-etcd) meanwhile, so misses go on as soon as etcd does. To go on without it, a keeper would have to believe in the record for over 2 s and not 0.4.
Every failover's first fill would then wait that much longer. Failovers are the more common, so we did not try it.

## The bench
`tramline-zone.yaml` with `--async` allows no refusal of a read that is due before its first zone dies, and often has one. A shortened copy, with each such error printed, had 7 in three runs at scale 0.8, and none in three at 0.4.
All 7 were sent in the last 4 ms before the fault. Four were on a shard that lost a replica, and waited for etcd. Three were on the shard that lost its primary, and found no keeper that could spend the limit.
Each gave up after 1 s.

## Fix, for the misses that are under way
They needed the lost member or etcd twice.

- A keeper forgot a member's lock as soon as its connection failed. It now believes in it to the end of its term, as it does a silent member's, unless it has no other lock. Whoever takes the lock waits out that term anyway.
- A fill waited for a proof from after it. If that is 150 ms late, its replica's own later answer now confirms it, provided that the replica is verified and the fill lies within the known run's log. If that replica has failed, the key is leased again.

The first version lacked the second lease, and failed 4 of 20 seeds for one of the three members. A primary's fill still needs a proof. [Five runs of the bench](woken-primary.md#what-is-left) then refused no such read.

## Cost
A few more fills when a member dies.

## Test
`TestAMissThatIsUnderWayOutlivesAMemberAndEtcdsLeader` failed before. `TestAFillThatNoProbeConfirmsIsRepeated` now silences the replica too, since its answer would confirm the fill.
A tester (a model) took out most conditions of the replica's confirmation, and no test failed. `TestAReplicaConfirmsItsOwnFillOnlyIfNothingSpeaksAgainstIt` now fails without any one of them.
Expected to fail: `TestMissesGoOnWhileAMemberIsLostAndEtcdElectsALeader`.

## The open cases, as users meet them
If a member is lost together with etcd's leader, as with a zone, misses that begin after the first 0.3 s wait for the election, and some are refused. Under `acks: quorum` they wait only once it has taken over a second. Lower etcd's `election-timeout`.
