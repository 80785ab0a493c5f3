# undoing-mark: A mark brings a deposed primary back, though a later one has been promoted (partly open)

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
A primary that has lost comes back on a mark only if every other member in service has answered or been silent for a second, and none was last seen newly promoted.

**Still open** if C is unlisted, marked out or unseen. The keepers then see just what they see after a mistaken promotion of B.
To let only `freshet promoted` bring A back would close it: `supplants` would return `!l.hasLost(i)`. That changes the documented way to undo a failover, on which
two tests of `keeper` and one of `sim` rest, and was not tried on real processes.

## Test
`TestAMarkBringsNoDeposedPrimaryBackWhileAPromotionAwaitsItsNaming` fails without the fix. `TestAMarkBringsNoDeposedPrimaryBackBesideAnUnlistedPromotion` is expected to fail.
