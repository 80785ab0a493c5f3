# TY1: No LOST after a recovery to before the shard had its badge (open)

## Found by
An independent tester (a model).

## How it showed
With the nodes stopped, a shard was recovered to a backup from before its present set-up. A session whose write was gone got the older row, and never `LOST`.

## Cause
The recovered shard has no badge, or draws a new one. New nodes took the token for another store's, and passed it on unjudged.

## Fix
None. One was built, and undone: nodes and etcd kept the last 16 badges that each shard had had, and a part with one of those was judged like any other. That gave the tester's script its `LOST`.
But it gave false ones after a slip in the file ([UC3](UC3.md)), and after a shard was removed and another added ([UC5](UC5.md)). They never ended, and take no fault, while this bug takes a recovery to before the set-up with every node stopped.

To tie each badge to its database system would narrow that, but shards and stores are often copies of one disk image. Then a recovered shard is exactly what a second store would be
that was made from the same backup and given to the same nodes, while the first lives on. A session may span those two, and must get no `LOST`. Only the operator knows which it is, and no command asks.

## Cost
None.

## Test
`TestARecoveryToBeforeTheBadgeWasDrawnIsReportedByNewNodes` is expected to fail.
