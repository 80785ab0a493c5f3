# undoing-mark: A mark brings a deposed primary back, though a later one has been promoted

## Found by
The simulator, twice in 40,000 runs.

## How it showed
1. A is deposed and keeps running. B is admitted, and takes writes.
2. C is promoted from B, and is not yet admitted.
3. The operator marks B out, which is true: it is not the primary.
4. The keepers name A. Reads lack B's writes, which C has.

## Cause
A mark on the named primary is also how a mistaken failover is undone.

## Fix
Only `freshet promoted` brings back a primary that has lost. A first fix kept the mark's power unless some member was newly promoted. That left the case in which C is unlisted, marked out or unseen:
the keepers then see just what they see after a mistaken promotion of B.

## Cost
Undoing a failover takes a second command, which the refusal names.

## Test
`TestAMarkBringsNoDeposedPrimaryBackWhileAPromotionAwaitsItsNaming` and `TestAMarkBringsNoDeposedPrimaryBackBesideAnUnlistedPromotion` fail without the fix.
