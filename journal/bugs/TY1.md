# TY1: No LOST after a recovery to before the shard had its badge

## Found by
An independent tester (a model).

## How it showed
With the nodes stopped, a shard was recovered to a backup from before its present set-up. A session whose write was gone got the older row, and never `LOST`.

## Cause
The recovered shard has no badge, or draws a new one. New nodes took the token for another store's, and passed it on unjudged.

## Fix
A first fix took any badge that a shard's number had ever had for this store's. It gave false alarms that never ended, after a slip in the file ([UC3](UC3.md)) and after a shard was replaced ([UC5](UC5.md)), and was undone.

[H510](H510.md) has the present rule. Before it, a node whose shard has a badge with no [account](../runs.md) takes the last account under that number, and judges only the runs in it. It does not if that shard was emptied or abandoned, or if the present run
began before the account was written. A restore always begins a run, and the right store was usually running during a slip.

A node without etcd has no account. That is part of [K4](K4.md).

## Cost
If the nodes are pointed at another store that was started later, the first store's tokens get `LOST` from them for as long as its run lasts. The comparison sets a node's clock against a server's.

## Test
`TestARecoveryToBeforeTheBadgeWasDrawnIsReportedByNewNodes`, `TestANodeThatStartsJudgesByTheAccount`, and UC3's test.
