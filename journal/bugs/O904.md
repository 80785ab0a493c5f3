# O904: With no event triggers, a partition that was attached during a move lost its rows

## Found by
An independent tester (a model), on real processes.

## How it showed
Under a set-up with no superuser, a script attached a partition with a released bucket's row, and committed. Its `freshet.publish()` then failed, too late. Step 7 deleted the row.

## Cause
Nothing can stop an attach there, and nothing looked at the table before the deletion.

## Fix
That of [O808](O808.md): a mover's write to a released bucket fails until `freshet.publish()` has read the partition. The row stays on the old shard, and the operator must bring it to the owner.

## Cost
None beyond that fix's.

## Test
`TestAMoverDeletesNoRowThatCameInUnseen`.
