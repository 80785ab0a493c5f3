# K3: A restore or a rollback can go unseen (partly open)

## Found by
The manual listed it as an exception.

## How it showed
By reasoning and in the simulator: entries of the discarded log stayed if too little was lost for a probe to show it.

## Cause
A restart was taken to continue the log unless positions showed otherwise.

## Fix
Entries outlive a restart only if a replica ran through it with all that the node had applied. That closes every restore which restarts PostgreSQL.

A machine that is rolled back with its memory keeps its run's name. A token past the end of its own run's log now gets `LOST`. Once the log has grown back, the old write and a new one
can have the very same token, so no answer is right for both. That part is open. A token that `freshet.token` makes
could differ only by drawing a random number, and no node could tell which numbers the surviving log has unless each were written into it.

A rollback that no probe saw still breaks the primary's connections. For a while the shard started over if the primary was silent for a second, had other log than before, and had lost every connection to a replica.
Ordinary faults look the same, so that rule was taken out again ([TS3](TS3.md)).

So rows can stay stale after a rollback that no probe saw. A fix is left to try: after any break of a probe's session, read again a piece of the physical log that was seen before.

## Cost
A restart with no such replica empties the shard.

## Test
The simulator fails with the flaw `continuity`. `TestATokenPastTheEndOfItsOwnRunIsLost`. Expected to fail: `TestATokenFromBeforeARollbackOfARunningPrimaryIsNotServed` and `TestARollbackThatNoProbeSawDropsTheEntries`.
