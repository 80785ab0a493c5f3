# UQ2: a slow marked member's promotion was noticed seconds late

Closed by the [interlock](../interlock.md): a server that keepers do not watch takes no write after its promotion. What follows is of the code before that.

## Found by
An independent tester (a model), who was asked to break the fix of [UK8](UK8.md).

## How it showed
The member's replies took 150 ms. Strict reads returned the old primary's row for 3.6 s after it was promoted.

## Cause
The probe that finds a promotion also loads the history and the catalog, and the keeper heard nothing until it had ended.

## Fix
The probe of a marked member reports early. Its first answer that shows a primary stops proofs, for up to 3 s. Two round trips later it has the history, and the promotion counts in full and is told to other keepers.
No read was then stale at 100 or 150 ms. At 200 ms two strict reads were, 0.1 s after the write, against 53 over 4.2 s before.

**Still open.** Proofs wait 300 ms from when the last answered probe left, which covers two round trips of 150 ms. With a slower member they go on until its next answer arrives.
Waiting longer was built, and refused reads although nothing had been promoted ([UQ1](UQ1.md)). A keeper that has not yet seen the member as a replica needs its whole first probe, and waits only 600 ms for that.

## Cost
None was measured.

## Test
`TestAMarkedMembersPromotionCountsBeforeItsProbeEnds` failed before, and `TestAPromotionIsGlimpsedBeforeTheCatalogIsLoaded` checks the probe on PostgreSQL. `TestNoProofOutrunsTheAnswerOfASlowMarkedMember` is expected to fail.
