# H503: After its clock was set back, a replica's crash went unseen

## Found by
An independent tester (a model), on real processes. def741c has it too.

## How it showed
A replica's clock was set back by an hour after its start. Later it alone held an acknowledged write, the primary died, and one of the replica's backends crashed. Strict reads gave the replaced row.

## Cause
A run was named by the later of the postmaster's start and the reset of the statistics. The crash's reset was the earlier, so the replica went on counting towards the quorum, with a position that had gone back.

## Fix
The name is the mean of the two, so it changes with either. It is only ever compared for equality.

## Cost
None.

## Not done
`inForceSQL` and `freshet.commit_waits` also compare a time with the postmaster's start. See [set-back-reload](set-back-reload.md).

## Test
`TestACrashChangesStartedThoughTheClockHasBeenSetBack` failed before.
