# TC11: another cluster's node with a known name replaced the cluster's store

## Found by
An independent tester (a model).

## How it showed
A staging node that had a production node's name, etcd prefix and peer secret published its file. Production then served staging's rows.

## Cause
Any other file under a remembered name counted as an edit, which skipped the check for a database in common.

## Fix
That holds only while no other node runs, and only for a node with the host name and peer address that the name last had. Then it is the same node, and its file has been edited.

## Cost
A file that moves every database must first reach a running node by a reload, or all nodes must stop. If their addresses change too, it needs a new `etcd.prefix`.

## Test
`TestAKnownNameDoesNotLetAnotherClustersFileIn`. Before the change the node joined.
`TestAKnownNameDoesNotLetAnotherClustersFileInWhileAllNodesAreStopped` failed before the second rule. As an expected failure it had given both nodes one address, which is the edit that the manual allows.
