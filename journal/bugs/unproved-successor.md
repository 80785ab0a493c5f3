# unproved-successor: `rollout.GetOn` read a deposed primary while its successor was down

## Found by
An independent tester (a model).

## How it showed
After a failover the old primary ran on, marked out. A session wrote on the successor, and nodes shed that write from its token. The successor then crashed, and a pool led to the old primary, as a URL with several hosts would. The session got the row from before its write, while `freshet status` named the successor.

## Cause
Nodes told clients only of a primary that they had a proof of. Their silence counted as consent.

## Fix
A node always names the last run and timeline that it followed, and says whether it has a proof. With none, `rollout` refuses a primary of an earlier timeline, unless that has a note of the run, as after `pg_upgrade`.

## What no process can know
If no running node has followed the successor, and the token names nothing of it, two histories give the same inputs:

1. The server is the only primary, and nodes are stopped.
2. It was deposed, nodes shed the successor's writes from the token, and then they were stopped.

To refuse both would leave no way back to SQL without nodes.

## Cost
After a failover is undone, queries are refused until nodes follow the old primary again, or are stopped.

## Test
`TestNodesKeepALentQueryOffADeposedPrimaryWhileItsSuccessorIsDown`.
