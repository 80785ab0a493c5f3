# lucky-flaw: A test of the simulator's power passed by luck

## Found by
CI.

## How it showed
`TestRandomFaultsFindTheFlawCatchUpWithoutARack` found no failure in its 20,000 seeds, after unrelated changes had moved them.

## Cause
It drew from all kinds of fault but the rack's, and the three that the flaw needs almost never meet. At e1e8f7cc its first failure, seed 5614, was a false `LOST`, and not the stale read that the rule prevents.

## Fix
It draws from the faults of single servers, still with no rack, and demands a wrong read. Seeds 289, 1346 and 1667 of the first 6,000 give one. So chance has fewer kinds to choose from, and must show more.
