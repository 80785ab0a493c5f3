# earlier-epoch: An ordinary move gave `LOST`

## Found by
The simulator, in seed 36 of the new scenario of clean stops.

## How it showed
Sessions that had read on a bucket's old shard got `LOST` for it, seconds later and from other nodes too.

## Cause
A primary flushes a release before it shows it. Two keepers that had just started first saw the buckets at that position, one before and one after. A node took the newer facts, and then the older.
It kept its horizon, so the old shard seemed to own the bucket after the take. That passes for a restore, and is remembered in etcd.

## Fix
At one position a node takes no facts of a lower epoch. Twins, and a flaw in the run's name, were wrong guesses.

## Cost
None.

## Test
`TestAtOnePositionANodeNeverGoesBackToAnEarlierEpoch` fails without the fix, as did that seed.
