# N23: A replica that was promoted to a lower timeline number passed as deposed

## Found by
An independent tester (a model).

## How it showed
It had missed two promotions. Its writes read stale, and their tokens got `LOST`.

## Cause
A rival history was refused only if its number equalled the ledger's. The check on members that are marked out went by the number too.

## Fix
As for [N22](N22.md). A member that is marked out is now excused only if its history leads to the ledger's, or it was known to be a primary when it was marked.

## Cost
As for N22.

## Test
`TestASecondPrimaryThatCommitsStopsProofsWhateverItsTimeline`, which fails with the flaw `rival`, and `TestAMarkedMemberUsurpsWithALowerTimelineToo`.
