# U2: with `patroni`, a member that took the leader key and lost it could be promoted unseen

## Found by
The simulator (seed 5134921).

## How it showed
A member took Patroni's key and lost it, all keepers restarted, and the member finished its promotion out of their reach. Reads were stale.

## Cause
Keepers excused a silent member on the word of the key's history, which etcd forgets.

## Fix
The setting, which was never released, [is gone](../removed.md). Without a quorum, every member that could be promoted must answer.

## Cost
Under `acks: primary` a member that is down stops its shard until it is marked out, as in the last release. R7 is open again.

## Test
`TestRandomFaultsBesideAPromotionThatNoNodeSees`, in the simulator. The failing seed needs the setting, so it cannot be replayed.
