# TY1: No LOST after a recovery to before the shard had its badge (partly open)

## Found by
An independent tester (a model).

## How it showed
With the nodes stopped, a shard was recovered to a backup from before its present set-up. A session whose write was gone got the older row, and never `LOST`.

## Cause
The recovered shard has no badge, or draws a new one. New nodes took the token for another store's, and passed it on unjudged.

## Fix
Nodes keep the last 16 badges that each shard has had, and etcd's `past/SHARD` keeps them through a restart. A part with one of those is judged like any other.

To go by the database that the token names was considered. But two stores that were set up on copies of one disk image have the same, and would then get false alarms.

**Still open, and it cannot be closed without a record:** a lone node that restarts, or an etcd that has lost its data. The recovered shard is then exactly what a second store would be
that was made from the same backup, while the first lives on. A session may span those two, and must get no `LOST`.

## Cost
Every shard now has a record in etcd, which has one more field.

## Test
`TestARecoveryToBeforeTheBadgeWasDrawnIsReportedByNewNodes`, whose case with a lone node is expected to fail. The tester's script got the older row before the fix, and gets `LOST` now.
