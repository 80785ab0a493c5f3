# W801: a rolling restart after ADD COLUMN lost nearly every row (open)

## Found by
An independent tester (a model).

## How it showed
Three nodes with a `data_dir` held 4,000 rows. After `ADD COLUMN` and a rolling restart, about 3,900 were read from the origin. With no `data_dir`, none is.

## Cause
The file [lacks the rows that await the column](unsaved-patch.md), yet counts as whole. So `Warmer.wasLoaded` has the peers skip every row from before the save, before they would patch it. Once each node has restarted, none has the row.

## Fix
None yet. A node should ask its peers by what it has really loaded, such as a filter of those keys, in place of a position. That also ends [W803](W803.md) and [filled-while-away](filled-while-away.md).

## Test
`TestARollingRestartKeepsARowThatAwaitsAColumn` is expected to fail.
