# H406: A node that had been lost together with etcd stopped all reads when it returned

## Found by
An independent tester (a model), on real processes. The fix of [O202](O202.md) had caused it.

## How it showed
A member was marked out. etcd was restored or emptied, and two nodes served on. When the third started again, all three asked for the mark to be repeated.

## Cause
The new home awaited that node, and no node set a tripwire in a home that was not in force. So the starting node took it that none had watched over the restore.

## Fix
A node sets one as soon as etcd has all that it knows. The home still has the records doubted if an awaited node has forgotten them.

## Cost
None.

## Test
`TestAMarkStandsIfANodeReturnsThatWasLostTogetherWithEtcd` failed before.
