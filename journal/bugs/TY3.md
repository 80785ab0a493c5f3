# TY3: `doctor` blamed the routing for a clone's outdated copies

## Found by
An independent tester (a model).

## How it showed
A shard began as a copy of another. Once the owner deleted a row, `doctor` reported a fault, and its fix was to change the routing.

## Cause
The manual did not say to delete the copies of the buckets that a clone never takes, and the fix did not name them. `doctor` took every row that its owner lacked for a misplaced one.

## Fix
The set-up now checks the rows, and is told of copies. `doctor` no longer samples any. See [confined-rows.md](../confined-rows.md). What follows is the earlier fix, which is deleted.

The manual and the fix now name the copies. A row is only a warning if its shard was added, has the system identifier of another, and had the row before its first set-up, going by `xmin`.
Later rows are looked at first, and are faults. The old ones used to take up the five look-ups, and could hide them.

What that left: copies that came by a dump or a subscription, or after the set-up, are faults until they are deleted. Take a shard that was loaded with a copy of a row, which its owner then deleted, and one on which the
application put that row in the first place. Once the owner is vacuumed, the stores are the same. In the second the row reads as absent ([K5](K5.md)), so `doctor` must fail. Exempting every added shard was rejected for that reason.

## Cost
That of the triggers: see [confined-rows.md](../confined-rows.md).

## Test
`TestAShardThatWasLoadedWithCopiesIsNotFaultedOnceTheyAreOutdated`.
