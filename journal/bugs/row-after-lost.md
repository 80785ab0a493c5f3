# row-after-lost: A discarded row could follow its `LOST`

## Found by
An independent tester (a model), by reading.

## How it showed
In a test with a scripted node. One read reported a loss. Another, which a node had answered before it heard of the failover, then gave the discarded row.

## Cause
The session takes a lost part out of the answers that are still under way, so that the loss is reported once. Their rows were passed on all the same, and the next read would go back behind them with no error.

## Fix
Such a read is made again with the new token. To keep the part was rejected: a multi-get over several shards would bring it back each time.

## Cost
A second round trip for the reads that a `LOST` overtakes.

## Test
`TestNoRowOfALostLogFollowsTheReportOfItsLoss`.
