# D201: A strict read went backwards after a replica had reconnected

## Found by
An independent tester (a model), on real processes.

## How it showed
Commits waited for replica A alone. A's machine rebooted, so its old sender lingered on the primary, and the node restarted. A strict read returned a commit that only B had. The failover to A took it back.

## Cause
The new keeper took the lingering sender for a borrower of A's name. That doubt ended the quorum, and with it the limits on what is served, which only a quorum had.

## Fix
The two are now apart. A doubt makes proofs need the primary, and leaves the limits where they are. They go only when the primary shows an empty list, `*` or a weak default. Under a list that names a server out of service, a row must be seen to satisfy it, or be on all members. The first fix counted only members there. A second tester (a model) found that this refused acknowledged rows where no member had a listed name and one was down (W304).
The primary's word on how far a standby is counts only for a connection that is known to be that member's.

## Cost
While such a doubt lasts and a needed replica is down, changed keys are refused.

## Test
`TestWhatIsAcknowledgedUnderOtherNamesIsServedWhileAReplicaIsDown` failed under the first fix.
`TestADoubtAboutTheQuorumLiftsNoLimit` holds the rest. Five of its seven histories failed before, and the other two are of doubts that did not exist.
