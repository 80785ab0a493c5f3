# TC6: no check of routing covered buckets that a shard had once owned

## Found by
An independent tester (a model).

## How it showed
In a store that grew from one shard, a new table that the application kept on shard 0 passed every check, and half its rows read as absent.

## Cause
The checks excused all rows of released buckets, as left behind by a move.

## Fix
The set-up excuses them only in tables that were cached before. Nodes look into every row that is written to a bucket after its release. `doctor` still skips those buckets, since it cannot tell when a row was written.

## Cost
A new table's leftovers of an old move must be deleted before the set-up.

## Test
`TestANewTableIsCheckedInBucketsThatHaveMovedAway`, whose set-up passed without the fix. A write to such a bucket is now [refused](../confined-rows.md): `TestNoWriteGetsInOnceAReleaseHasBegun`.
