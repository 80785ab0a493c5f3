# T804: Any role could write `freshet.released`, and hang a take

## Found by
An independent tester (a model), on real processes.

## How it showed
A role with no rights called `freshet.make_room_for_receipts()` and kept its transaction open. A take then waited without limit for that role's row, while the bucket had no owner.

## Cause
The function has the set-up's rights, and was open to everyone because the manual's grants for a mover do not name it. The existing test listed such functions and who may call them, but not what a call does. And only two of a move's waits had a limit.

Going through the others showed one more. After `SET freshet.mover = on`, any role could call `freshet.check_write`, or truncate a table of its own with Freshet's trigger, and so hold the lock for which each take and drain waits.

## Fix
- `make_room_for_receipts` requires that its caller holds the lock of `freshet.begin_move`, which takes the right to update the table. A new grant would have broken movers that are made by the manual's steps, and a test of the session's role would have broken one that works through a function of its own.
- `check_write` takes its lock only for a session that may write to a cached table, or is doing so.
- Each call of a move gives up on a lock after 10 s, with 55000, and names the processes.

Any role may still take a ticket, and so make a drain fail after its 10 s. The buckets then keep their owner.

## Cost
A mover's transaction checks its rights once. Of two moves on one shard at once, the second now fails if the first one's scan takes over 10 s, as the manual said.

## Test
`TestNoFunctionWritesOrLocksATableForARoleThatMayNot` takes the functions from the catalog, and calls each as each role, also in a dump without privileges. `TestNoCallOfAMoveWaitsWithoutLimit` has the limit.
