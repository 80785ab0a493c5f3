# N3: after a partitioned table was renamed, its writes were filed under its old name

## Found by
An independent tester (a model).

## How it showed
Two cached, partitioned tables swapped names. 98 to 99 of 100 later updates of one were missed, and served as the other's rows.

## Cause
The decoder looked at the catalog again only when the server described a relation anew. It describes no partition anew when the parent is renamed.

## Fix
The keeper hands the decoder its catalog, and relations are bound by oid, again for each catalog. It came with 8e69c2d.

## Cost
None.

## Test
`TestWritesFollowPartitionedTablesThatSwapNames` fails on c2c423e's program. [The random histories](../random-histories.md#with-a-fix-taken-out) find it too.
