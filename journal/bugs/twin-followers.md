# twin-followers: A quorum stays refused after two promotions at one position (open)

## Found by
The simulator: seed 2004060 of `TestRandomPromotions` at 6ed7680.

## How it showed
1. The primary A restarts as a standby. B is promoted out of the keepers' reach, and the other two replicas follow it.
2. A is promoted again, with B's timeline and fork. The keepers see only A, and name it.
3. A is rewound, and B is named. Reads stay refused: only two members of the three that are needed count.

## Cause
To a keeper, B's log replaces A's, as after a restore. The two replicas are past the fork, so they may hold A's records, and are astray until they restart.

## Why it is open
A replica's answer does not say who wrote the log that it has. One that took a record from A, between two probes or before the keeper started, and then turned to B answers just the same.
Its next record need only have the right back pointer. So the refusal stays, and now names the replica. Setting the replicas' targets anew at the naming did not help, since they are not on the history at all.
A scout could compare the two logs from the fork on. That is not built. A landmark is not enough: a replica with records of both ends in B's.

## Test
`TestAQuorumRecoversOnceTheTwinThatNobodyFollowedIsGone` is expected to fail.
Elsewhere the simulated operator rebuilds a replica, once, if it has log of a history for which the record has named two servers, and the refusal still names it when the recovery's time is up.
`TestAQuorumRecoversFromATwinByTheStepThatItsRefusalNames` shows that this is enough.
