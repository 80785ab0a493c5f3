# P201: A subscriber with a member's name acknowledged commits unseen

## Found by
An independent tester (a model), on real processes.

## How it showed
A subscription was named after the primary, which is on the manual's list. It acknowledged a commit while both replicas stalled. Strict and plain reads stayed stale for all 10 s.

## Cause
The probe left logical senders out. By reading, two more ways led there: a standby with the primary's name was trusted for 0.3 s, and an urgent probe reused a list of senders that was up to 50 ms old.

## Fix
The probe lists logical senders too, and checks a synchronous primary's senders at every probe. One with a member's name ends the quorum at first sight.
A quorum's proof also covers whatever the primary shows its senders to have confirmed, whoever they are.

## Cost
Each probe of a synchronous primary has up to two more statements, which were not timed. A replica that connects or leaves can end the quorum for a round of probes.
A sender that connects, acknowledges and leaves between two probes is still not seen.

## Test
`TestAQuorumEndsAtTheFirstSightOfWhatMayAcknowledgeInAMembersPlace` failed before. `TestTheVeryNextProbeShowsAConnectionThatCanAcknowledge` holds the probe's part on PostgreSQL.
