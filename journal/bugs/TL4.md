# TL4: through a relay standby, an unseen restore leaves discarded rows cached

## Found by
An independent tester (a model), who was asked to break the fix of [TH6](TH6.md).

## How it showed
TH6's steps, with a member that streams from a relay whose own link was down. Plain and strict reads gave discarded rows: in 4 runs of 4 with an unlisted relay, and 3 of 4 with a listed one and a promotion.
Both controls with no relay held.

## Cause
The member keeps its WAL receiver, so `learnSupply` took all that it brings for the old run's.

## Fix
A receiver speaks for the old run only if the primary's last answer showed a connection with that member's name. What any other brings counts for one second after that answer, which is too short for a restore.
The rule for listed relays went: it looked for their standbys, which a promotion has just disconnected. See also [unseen-restore](unseen-restore.md).

## Cost
The shard is emptied if a replica is promoted that follows another or lacks its member's name, and that received log more than a second after the keepers last heard the primary.

## Test
`TestAPromotionIsDoubtedIfTheReplicaCaughtUpThroughARelayUnseen` failed before. `TestARestoreThatARelayHidesDropsTheEntries` plays it on real servers.
