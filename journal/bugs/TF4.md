# TF4: a rollout that dropped `out: true` left the member out

## Found by
An independent tester (a model).

## How it showed
After every node had been replaced with a file that had the member in service, it was still out. After its promotion reads were stale.

## Cause
The fix of [TC2](TC2.md) passed over every file that the cluster had had before, and a file without the `out` is one. The nodes then served under settings that none of their files had.
That fix had also changed the test of rollbacks to demand `--publish`, where it had demanded that the rollback take effect.

## Fix
A file's record says whether it came to its node after the present settings. An old file that has replaced the whole cluster is published if that could do no harm, were it a stale copy.
If it is not published, no node speaks for the settings, and reads under them would be wrong if the file is right, all nodes refuse and name the command. That also covers a rollout
that cannot end, because its files differ or its members change too much. See `cluster/dispute.go`.

Taking the union of all files' members was rejected: one stale machine would bring back a dead member, and stop its shard.

## Cost
A rollback that changes a relation or swaps a member stops reads at its end, until `freshet reload --publish`. So do stale machines with such a file, while no other node runs.
In a cluster of one node, a stale machine beside a restart passes for a rollback, and may undo a limit that a rollout set, or bring back a member.

## Test
`TestARolloutThatDropsOutBringsTheMemberBack` (real processes), `TestARolloutBringsBackAMemberThatWasOut`, `TestARollbackThatCouldDoHarmStopsTheClusterUntilItIsPublished`,
`TestARolloutThatCannotEndStopsTheCluster` and `TestAStaleMachineThatOutlivesALargerClusterBringsNoMemberBack`. `TestARolloutUnderNewNamesEndsWithItsFileAndSoDoesARollback`
is back as it was at 8e69c2d. All failed before the change.
