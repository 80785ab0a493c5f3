# CI11: a silent keeper's last problem hid the real reason for a refusal

## Found by
CI.

## How it showed
`TestANodeThatMissesAReloadServesNothingAndFeedsNoOther` failed once on a crowded machine. A node that was cut off refused reads, rightly, but for a minute gave "fills fail" as the reason.

## Cause
By reading: the other keeper's last report before the cut had that problem, and a node named the first problem of any keeper.

## Fix
The problems of keepers that still report come first.

## Cost
None.

## Test
`TestASilentKeepersLastProblemDoesNotHideAPresentOne`, which failed before.
