# W706: After a refused transaction, phpredis got other keys' rows

## Found by
An independent tester (a model), on real processes. A fix of [N705](N705.md) caused it, and it was never released.

## How it showed
`exec()` threw, and that client's replies were then one behind: `trips:2` gave row 1. Without cluster mode, `exec()` hung until its timeout.

## Cause
Commands behind `MULTI` got `QUEUED`, and `EXEC` an error, after which phpredis lost step. Four runs with 40 keys on four nodes had not shown that.

## Fix
That change is undone.

## Cost
N705 is open again.

## Test
`TestATransactionFailsAsAWholeAndRunsNothing` fails with `QUEUED`.
