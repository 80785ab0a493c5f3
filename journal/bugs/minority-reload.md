# minority-reload: A test of a cut-off node raced with its lease

## Found by
CI, on a busy machine.

## How it showed
`TestANodeWithoutEtcdRefusesWhileItIsInAMinority` failed: its reload was refused, since a node was out of touch with etcd.

## Cause
The test was wrong. Its valve parted all three nodes, so none could remove another, and the reload passed only within the 2 s of the cut-off node's lease. It spends 1 s of those on the lost server, and [R401](R401.md) added a login.

## Fix
The test first requires that the node refuses by itself. It then lets the other two meet, and requires that they take the reload with no command.

## Cost
None.

## Test
That test.
