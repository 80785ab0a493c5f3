# N705: A refused transaction left phpredis's connection in it for good

## Found by
An independent tester (a model), on real processes.

## How it showed
After one `multi()`, 20 of 20 reads of a row gave `false`.

## Cause
Since [N18](N18.md), commands behind `MULTI` got errors. phpredis then sent neither `EXEC` nor `DISCARD`.

## Fix
They get `QUEUED`, as from Redis. They still never run, and `EXEC` fails with the reason.

## Cost
The error of rueidis's `DoCache` says only that `EXEC` was aborted.

## Test
`TestATransactionFailsAsAWholeAndRunsNothing` now expects those replies. With phpredis 5.3 itself, `exec()` throws, and the next 40 reads were right in each of four runs. Before, the first gave `false`.
