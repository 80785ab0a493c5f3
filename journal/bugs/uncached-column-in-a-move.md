# uncached-column-in-a-move: a take accepted a copy that lacked a write to a column that is not cached (open)

## Found by
A tester who read the manual's promise for a failover during a move beside the checksum's query.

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

## What stands
The manual's move copies such tables once more after the release, and again if the new shard fails over before the take. Nothing is written after a release.
Nothing checks that the step was taken. A receipt with a second digest, which counts only after a failover in the middle of the move, could. That needs a record of when the move began, and was not built.

## Test
`TestAFailoverInAMoveLosesNoWriteToAColumnThatIsNotCached` is expected to fail. `TestAMoveGoesOnWhileOnlyOneShardHasAColumnThatIsNotCached` fails under the first attempt.
