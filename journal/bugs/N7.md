# N7: during `REINDEX CONCURRENTLY`, a fill from a replica reported an existing row as absent

## Found by
An independent tester (a model).

## How it showed
With the key's index rebuilt in a loop, 2 to 5 of some thousands of strict reads found no row, though none was ever deleted.

## Cause
A batch's lookups share a transaction. The primary does not wait for a replica's transactions before it stops maintaining the old index, and a
transaction that holds its locks takes no invalidation. So a later lookup used the dead index with a new snapshot. `DROP INDEX CONCURRENTLY`
of a second index on the key did the same, which had been only a lead.

## Fix
A lookup that finds no row asks, in its own snapshot, whether its transaction holds a lock on a dead index of the table. If so the fill fails, and is tried again.

Comparing `pg_index` before and after each batch was the first idea. It would cost every batch two scans for each partition. Asking only whether
a dead index exists would refuse absences for good after a `REINDEX` that was cancelled in its last step.

## Cost
One lookup in `pg_index` for each absent row and partition.

## Test
`TestALookupInAnIndexThatIsNoLongerMaintainedGivesNoAbsence` holds the rebuild between its last two steps. Without the fix all three cases gave an absence.

TG2 has since moved this check out of the lookups.
