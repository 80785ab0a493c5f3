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
The record says which twin is right. It does not say whose records a replica has replayed, and nor does the replica. This was staged on PostgreSQL 18, and worked at the first try:

1. A and B are promoted at one position. C follows A, and D follows B.
2. A sets a row to `aaa`, and B sets it to `bbb`. Both logs end at the same byte.
3. C is pointed at B by a reload, and replays B's next commit with no complaint. That need only have the right back pointer.

C then served `aaa`, and D `bbb`. They had the same replay position, time of the last commit, upstream, `receive_start_lsn` and history file.
**Their WAL files had the same MD5 sum**, since a receiver starts at the segment's first byte and overwrites what it finds. So if the keepers miss steps 1 to 3, only the rows tell C from D.

| Rule | Why not |
| --- | --- |
| Clear the replicas once the record names B and they are verified | It clears C. |
| Compare the logs from the fork on, by a scout | This file used to propose it. It clears C too. |
| Accuse only replicas that were seen to follow A | C can do so after A's last answer. |
| Clear a replica that has had the whole timeline over one connection | Two connections can fall between two probes. C took 31 ms to turn to B. |
| The same, if that connection is older than A's promotion | It is sound, but needs a keeper to see A as a standby after that. The other histories stay refused. Not built. |
| Set the replicas' targets anew at the naming | Tried. They are not on the history at all. |

So the refusal stays, and names the replica. A restart ends it, because a keeper takes that for the rebuild which it asked for. C, if merely restarted, is a corrupt replica, which the manual assumes away.

## Test
`TestAQuorumRecoversOnceTheTwinThatNobodyFollowedIsGone` is expected to fail.
Elsewhere the simulated operator rebuilds a replica, once, if it has log of a history for which the record has named two servers, and the refusal still names it when the recovery's time is up.
`TestAQuorumRecoversFromATwinByTheStepThatItsRefusalNames` shows that this is enough.
