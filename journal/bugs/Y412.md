# Y412: A writer got `ErrWriteLost` twice

## Found by
An independent tester (a model).

## How it showed
That followed a switchover at a share of 0, with no node.

## Cause
Its write and its query's position were reported in turn.

## Fix
The write's report also ends the positions of queries of that run.

## Cost
None.

## Test
`TestOneReportCoversAWriteAndTheQueriesOfItsRun`.
