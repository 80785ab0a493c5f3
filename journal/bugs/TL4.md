# TL4: through a relay standby, an unseen restore leaves discarded rows cached (open)

## Found by
An independent tester (a model), who was asked to break the fix of [TH6](TH6.md).

## How it showed
TH6's steps, with a member that streams from a relay whose own link was down. Plain and strict reads gave discarded rows: in 4 runs of 4 with an unlisted relay, and 3 of 4 with a listed one and a promotion.
Both controls with no relay held.

## Cause
Read, not traced. The member keeps its WAL receiver, so `learnSupply` takes all that it brings for the old run's.

## Fix
None was tried. One is left: trust a receiver only if the primary's last answer showed that member among its own standbys.

## Cost
None.

## Test
`TestAPromotionIsDoubtedIfTheReplicaCaughtUpThroughARelayUnseen` is expected to fail.
