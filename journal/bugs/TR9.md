# TR9: a shard was refused after an ordinary failover or restart, because another was down

## Found by
An independent tester (a model).

## How it showed
With one shard down, a node was restarted while a quorum shard's primary was dead. After the promotion every node refused that shard. So did a half-second restart of a shard with no replica (the second half of TR5).

## Cause
A trace showed that the feed's horizon had stood still for 7 s or more, while fills went on answering. The node took that for being out of touch. The first guess, that the failover pulled the horizon back, was wrong. Why the feed stalled was not traced.
A restart with no witness drops the entries, and every such drop counted as a restore.

## Fix
Under a quorum, a keeper's word that a member is current counts as being in touch. A restart counts as a restore only if something shows another log.

## Cost
A move and a restore that both fit in the 2 s, or about 4 s under a quorum, pass for a restart. A shard that is really unheard for 2 s across a restart or failover is still refused while another is down (N36).

## Test
`TestAQuorumsFailoverIsFollowedIfAMemberWasKnownToBeCurrent` and `TestAShortRestartIsFollowedThoughNoReplicaWitnessesIt` failed without the fix.
