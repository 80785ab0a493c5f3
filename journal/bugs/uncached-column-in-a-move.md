# uncached-column-in-a-move: a take accepted a copy that lacked a write to a column that is not cached

## Found by
A tester (a model), who read the manual's promise for a failover during a move beside the checksum's query.

## How it showed
1. A table has `columns`. The old shard closes a bucket, and the last changes are copied.
2. It fails over to a replica that lacks the close. The application changes a column that is not cached.
3. The release and the take succeed, and the new owner has the old value.

## Cause
The checksum covered only what the cache serves. But the manual relies on it to say that the copy is whole.

## What was tried
1. **Hash every column that is not generated** (2d6ce89). Under a load with migrations, a release came while its shard had an uncached column that the other lacked. No copy could ever match, and the bucket had no owner.
2. **Count an uncached value only if it is not its column's default** (c880e7b). The next run stuck too, on a mover that lets the new shard fill an uncached column by itself, as 127bfb3 allows.

Each turned a rare loss into an outage with no fault at all, so both were taken out. To make the drain wait for the replicas would not do: a failover of the new shard loses a copy's last changes in the same way.

## Fix
The other columns have a digest of their own in the receipt, which counts only if either shard's `freshet.timeline()` has changed since `freshet.begin_copy`, or since its first set-up.
A lost record counts as a change. The refusal names the tables, and ends with a new `begin_copy` and a whole copy, whatever the mover leaves out. [moves.md](../moves.md#columns-that-are-not-cached) has the other options.

## Cost
Only to a store in which some table has `columns`:

- The release also reads the other columns, and so does a take that is in doubt.
- The cached columns keep 24 of their 32 bits.
- A mover that leaves a column out, and never calls `begin_copy`, is refused once either shard has restarted.

## Test
`TestAFailoverInAMoveLosesNoWriteToAColumnThatIsNotCached`, `TestAFailoverOfTheNewShardLosesNoCopiedWriteToAColumnThatIsNotCached` and `TestAMoverThatLeavesAColumnOutGoesOnAfterFailoversByBeginningAgain` fail without the comparison.
`TestAMoveGoesOnWhileOnlyOneShardHasAColumnThatIsNotCached` fails under the first attempt.
