# N26: After a restore, a replica replayed the lost log and its rows were cached

## Found by
An independent tester (a model).

## How it showed
The replica had received that log with its replay paused. It replayed it once the restored primary had written as much again.

## Cause
Replicas were judged by their replay position alone, and afterwards only by comparing numbers.

## Fix
A replica that has received log past the restore is astray. And whether or not that was seen, none fills until it is verified: see [N27](N27.md).

## Cost
As for N27.

## Test
`TestAReplicaThatHasOnlyReceivedLostLogIsAstray`. It fails when the check is put back to the replay position.
