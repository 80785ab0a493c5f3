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
can have the very same token, so no answer is right for both. That part is open, as is a rollback that no probe saw.

## Cost
A restart with no such replica empties the shard.

## Test
The simulator fails with the flaw `continuity`. `TestATokenPastTheEndOfItsOwnRunIsLost`. Expected to fail: `TestATokenFromBeforeARollbackOfARunningPrimaryIsNotServed`.
