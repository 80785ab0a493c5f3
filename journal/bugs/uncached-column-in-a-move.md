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

## Cost
A move reads the columns that are not cached, large ones too. They must be on both shards, and the mover must be allowed to read them.

## Test
`TestAFailoverInAMoveLosesNoWriteToAColumnThatIsNotCached`.
