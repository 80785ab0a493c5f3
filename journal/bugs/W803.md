# W803: a restarted node of five copied nothing from its peers (open)

## Found by
An independent tester (a model).

## How it showed
Five nodes with a `data_dir` had read 1,500 rows once each. After one node's restart, its reads of them cost 850 to 1,050 origin reads, though other nodes held every row.

## Cause
From five holders on, `Guard.narrow` gives most nodes only a hint of such a row, and hints are not saved. `Warmer.wasLoaded` takes every row from before the save to be in the file, so the node gets neither the row nor the hint.

## Fix
None yet. It is that of [W801](W801.md).

## Test
`TestARestartedNodeCopiesARowOfWhichItHadOnlyAHint` is expected to fail.
