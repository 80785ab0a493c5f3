# H405: A write that a silent member's clone had acknowledged was lost with no `LOST`

## Found by
An independent tester (a model), on real processes.

## How it showed
Replica B was down, and an unlisted server had its name. That acknowledged a write while A stalled. After A's promotion, the writer's token gave the older row.

## Cause
A claim to a silent member's name stays undecided, and the quorum stood meanwhile. So the failover was excused as one that loses nothing.

## Fix
Whatever the primary shows as acknowledged is held against the members' next answers. If too few have it, the quorum's word begins only after that position, as when the list of standbys changes.
To end the quorum for any undecided claim was rejected, since each reconnection makes one.

## Cost
If the primary dies just then, the other keeper may refuse reads until the promotion.

## Test
`TestNoQuorumIsClaimedForWhatWasConfirmedOnlyInASilentMembersName` failed before.
