# settled-wrong-look: A lone primary's positions left tokens too early, or never

## Found by
The simulator: seed 21 of `TestTwoKeepersReportDifferentFactsAtOnePosition`, with tickets. No release had it.

## How it showed
A session still held its token 10 s after the last write.

## Cause
One assignment read a slice's first element and called `slices.Delete` on it. Go made the call first, so each look settled the next one's position, half a second early, and the last settled zero.

## Fix
Two statements.

## Cost
None beyond what [V812](V812.md) intended.

## Test
`TestEachLookSettlesItsOwnPositionOnceItIsOldEnough`.
