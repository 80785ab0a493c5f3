# CI7: a locked table cost another table its misses

## Found by
CI's tests, run on too few processors.

## How it showed
Both halves of `TestALockOnOneTableCostsTheMissesOfAnotherNothing` had a read of the unlocked table refused.

## Cause
A node that runs late for a moment, while reads are being refused, gives the shard a gate. The locked table's misses fill it, and so keep it for as long as the lock lasts.
It then refused the same client's misses of every table.

## Fix
If one table has three quarters of the waiting keys, the others get the room that is kept for modest clients.

## Cost
A gate's review looks at 64 waiting keys. In an overload of one table, up to three times the gate's room may wait, as with modest clients. Not measured.

## Test
`TestAGateThatOneTableFillsAdmitsTheMissesOfAnother`, which failed without the fix.
