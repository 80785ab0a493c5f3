# V306: any login hid one cluster from another

## Found by
An independent tester (a model).

## How it showed
A role held the locks by which a keeper shows its cluster. Nodes on another etcd then admitted a primary behind the first cluster's back, whose reads went stale.

## Cause
A keeper did not look at whether it had got those locks, nor those of its edition.

## Fix
It falls back on a lock whose key is partly random, and which other keepers read as the same. If that fails too, the session ends. To end it at once would have let any login stop the shard.

## Cost
None. Nodes of def741c do not see the spare locks.

## Test
`TestAnotherRolesLocksHideNoKeeperFromAnother`.
