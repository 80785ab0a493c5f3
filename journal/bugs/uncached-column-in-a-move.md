# uncached-column-in-a-move: a take accepted a copy that lacked a write to a column that is not cached

## Found by
A tester who read the manual's promise for a failover during a move beside the checksum's query.

## How it showed
1. A table has `columns`. The old shard closes a bucket, and the last changes are copied.
2. It fails over to a replica that lacks the close. The application changes a column that is not cached.
3. The release and the take succeed, and the new owner has the old value.

## Cause
The checksum covered only what the cache serves. But the manual relies on it to say that the copy is whole.

## Fix
It covers every column that is not generated. To make the drain wait for the replicas would not do: a failover of the new shard loses a copy's last changes in the same way.

The first fix hashed every column as it was. Under a load with migrations, a release then came while its shard had an uncached column that the other lacked, and no copy could ever match:
the bucket had no owner until someone stepped in. So an uncached value now counts only if it differs from its column's constant default, or from NULL.

## Cost
A move reads the columns that are not cached, large ones too. Those that hold anything must be on both shards, and the mover must be allowed to read them.

## Test
`TestAFailoverInAMoveLosesNoWriteToAColumnThatIsNotCached` and `TestAMoveGoesOnWhileOnlyOneShardHasAColumnThatHoldsNothing`.
