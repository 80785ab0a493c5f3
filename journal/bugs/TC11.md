# TC11: another cluster's node with a known name replaced the cluster's store

## Found by
An independent tester (a model).

## How it showed
A staging node that had a production node's name, etcd prefix and peer secret published its file. Production then served staging's rows.

## Cause
Any other file under a remembered name counted as an edit, which skipped the check for a database in common.

## Fix
That holds only while no other node runs. Still open: once all nodes have stopped, such a file cannot be told from the operator's moving every database, which the manual allows.

## Cost
A file that moves every database must first reach a running node by a reload, or all nodes must stop.

## Test
`TestAKnownNameDoesNotLetAnotherClustersFileIn`. Before the change the node joined.
`TestAKnownNameDoesNotLetAnotherClustersFileInWhileAllNodesAreStopped` shows what is open.
