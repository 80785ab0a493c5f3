# TY3: `doctor` blamed the routing for a clone's outdated copies

## Found by
An independent tester (a model).

## How it showed
A shard began as a copy of another. Once the owner deleted a row, `doctor` reported a fault, and its fix was to change the routing.

## Cause
The manual did not say to delete the copies of the buckets that a clone never takes, and the fix did not name them.

## Fix
Both do now. Added shards are not exempted, as they are by the set-up: `doctor` cannot tell an outdated copy from a misplaced row, which would read as absent. So the fault stays until the copies are deleted.

## Cost
None.

## Test
`TestRowsMustBeWhereTheRoutingLooks`, which now deletes the owner's row, and then applies the fix.
