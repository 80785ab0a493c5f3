# forgotten-home: After a power cut, over 16 nodes took their own slots for another cluster's

## Found by
An independent tester (a model), by reading the fix of [revived-cluster](revived-cluster.md), and then with 20 nodes on a real etcd.

## How it showed
Twenty nodes started at once after etcd's tripwire had broken. The home's list of earlier names then lacked the one that the members' slots had.
Such slots count as a stranger's, so a power cut that also took the primary would have needed `freshet promoted`. No answer would have been wrong.

## Cause
Each node that finds no other running renames the home, and nodes that start at once all find that. The list kept 16 names.

## Fix
The list keeps four more for each node.

**Not taken:** one rename for each broken tripwire. A copy of etcd from just after that rename would then keep the original's name.

## What is left
Nodes that fail after the rename, again and again, can still push the name out. That costs the same command, and only if a member is silent.

## Test
`TestAHomeKeepsItsNameFromBeforeAPowerCutHoweverManyNodesStartAtOnce` failed before.
