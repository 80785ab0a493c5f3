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

A rollback that no probe saw still breaks the primary's connections. So the shard starts over if the primary was silent for a second, has other log than before, and has lost every connection that it had to a replica under a member's name (`Ledger.severed`).
Its replicas must then be verified again. This was tested in the ledger only, since no machine could be rolled back.

Still open are a shard with no such replica, and a second unseen rollback in one run, for which nodes get no new signal. Both have a fix left to try: after any break of a probe's session, read again a piece of the physical log that was seen before.

## Cost
A restart with no such replica empties the shard. So does a partition that outlasts all of a primary's replication connections, if it wrote meanwhile.

## Test
The simulator fails with the flaw `continuity`. `TestATokenPastTheEndOfItsOwnRunIsLost`, and `TestAPrimaryThatLostEveryConnectionInASilenceIsDoubted`, which failed before. Expected to fail: `TestATokenFromBeforeARollbackOfARunningPrimaryIsNotServed`.
