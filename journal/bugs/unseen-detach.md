# unseen-detach: A partition that was detached unseen took writes to released buckets

## Found by
A lead from reading the code, which a test on a real server confirmed.

## How it showed
With no event triggers, a partition was detached on a shard that had released a bucket. It took a write to that bucket, which the new owner never gets. After `freshet.publish()` it took none.

## Cause
PostgreSQL drops a partition's inherited row triggers, and nothing of Freshet's ran to put [a bar](renamed-in-a-move.md) in their place.

## Fix
Where there is no event trigger, each partition has a *latch*: a bar of its own, whose condition is that the partition's root is no longer its table. At first it was that it had no parent, which [a tester got round](V604.md).
`pg_partition_root` is immutable, so PostgreSQL works that out once for each statement, and from the present catalog under any snapshot.
A latch looks up the routing when it fires, so no split or dump makes it wrong.

To fire `freshet_truncate` for every write statement was rejected. It sees no rows, so it would break the usual way to empty a default partition.

## Cost
One more trigger on each partition of such a set-up, and its condition in each write statement. That was not timed.
A partition gets its latch from the set-up or `freshet.publish()`, like its other triggers.

## Test
`TestAPartitionThatIsDetachedUnseenTakesNoWriteInAReleasedBucket` was expected to fail, and passes. `TestAnOwnersPartitionsAreLatchedAtEveryLevelAndThroughASplit` has sub-partitions, old snapshots and a removal.
