# F138: any role stopped a shard's misses with two advisory locks

## Found by
An independent tester (a model).

## How it showed
A role with only `LOGIN` held the locks of both shares of the origin limit. Every miss was refused. By reading, an exclusive lock on the admission's key would likewise have held a new primary's writes.

## Cause
PostgreSQL lets any role take any advisory lock, and a keeper took every holder for another keeper.

## Fix
Only a WAL sender counts as a keeper. While none has a share's lock, a keeper has the share by a lock with a random key, and looks for rivals at each probe. One that gets the usual lock need not look, since it waits out the handover anyway. So older nodes stay within the limit too.
An admission falls back on a random key in the same way.

Naming the holder in `doctor` would have left the misses refused. A first design looked in one probe and bid in the next, which never ends under frequent probes, since most of those ask for no lock.

## Cost
A keeper reads `pg_locks` on each member every 2 s for the share that it lacks, and at each probe while a stranger holds a lock. A role with `REPLICATION` can still hold the shares.

## Test
`TestAnotherRolesLocksKeepNoProberFromAShare` and `TestAnotherRolesLockHoldsUpNoAdmission`.
