# unseen-upstream: A cascading replica was verified by log that a restore had discarded

## Found by
A lead left by the fix of [N27](N27.md). It was reproduced in the ledger, and not on a real store.

## How it showed
After a restore, one replica has more of the lost log than another that follows it. The keepers cannot reach the first. The second replays something new, at positions that the primary has written again, and may then fill discarded rows.

## Cause
Relayed log was discounted only if the server that relayed it had answered.

## Fix
What a replica receives counts only while a member in service shows a connection that could be its own: one with its name, or more connections than the other replicas explain.

A connection of an unlisted standby or a backup can still pass for that of such a replica, since the role sees no addresses. That takes a restore, a cascade and an unreachable upstream as well.

We had missed that a twin of the primary does in place of all three, as [a new seed showed](../many-seeds.md). Where a member may be such a twin, only a connection with the replica's name counts now.

## Cost
A replica that follows a member which is marked out or unreachable is not verified by replaying, and until then serves no fills. Nor, meanwhile, are replicas that lack their members' names.

## Test
`TestAReplicaIsNotVerifiedByLogFromAServerThatDoesNotAnswer` and `TestThePrimaryIsNotNudgedForAReplicaThatFollowsAnUnseenServer`. Both failed before.
