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

That missed a sender which connects, acknowledges and leaves between two probes. PostgreSQL keeps no trace of one that a role can query: `pg_stat_database.sessions` leaves senders out.
But the commit then shows in the primary's snapshot. So while the primary answers, a proof covers its log as far as that went when its snapshot last changed.
A commit whose wait was cancelled looks just the same, and must not be served. The key is therefore refused until a replica has the commit.

## Cost
Each probe of a synchronous primary has up to two more statements, which were not timed. A replica that connects or leaves can end the quorum for a round of probes.
Under writes, a strict read waits for the primary's end of the log, and not the replicas'. That was not timed.
While no replica receives the log of a primary that answers, keys that waiting commits have changed can be refused, and without scouts all keys. In the simulator, with writers that went on, the share of reads served then fell from 1,237 of 1,240 to about 950.

## Test
`TestAQuorumEndsAtTheFirstSightOfWhatMayAcknowledgeInAMembersPlace` and `TestProofsCoverEveryCommitThatThePrimaryShows` failed before. `TestTheVeryNextProbeShowsAConnectionThatCanAcknowledge` holds the probe's part on PostgreSQL.
