# V604: A latch slept under another parent

## Found by
An independent tester (a model), who tried to break the fix of [unseen-detach](unseen-detach.md).

## How it showed
With no event triggers, a partition was detached and attached to an archive. It took a write to a released bucket until `freshet.publish()`.

## Cause
The latch asked only whether its partition had a parent.

## Fix
It compares the partition's root with the cached table's oid.

## Cost
After a dump's restore that oid is stale, so writes to the partitions are slower until the set-up, which is due then anyway.

## Test
`TestALatchWakesUnderAnotherParent` fails without the fix. `TestALatchStopsNoWriteOnACopyWithoutGrants` failed with its first form.
