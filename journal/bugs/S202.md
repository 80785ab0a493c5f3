# S202: A restart after ADD COLUMN refilled every row

## Found by
An independent tester (a model), on real processes.

## How it showed
20,000 cached rows cost 20,005 origin reads after `ADD COLUMN` and a rolling restart. They now cost 3.

## Cause
A row gains an added column at its next read. Until then it counts as dropped, so it was not copied to a warming node.

## Fix
The holder adds the columns when it is asked for a copy.

## Cost
Each dropped entry that a scan meets takes its shard's lock once.

## Test
`TestAWarmingNodeIsGivenRowsThatHaveYetToGetTheirAddedColumns`, which failed without the fix.
