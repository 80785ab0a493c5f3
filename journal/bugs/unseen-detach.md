# unseen-detach: A partition that is detached unseen takes writes to released buckets (open)

## Found by
A lead from reading the code, which a test on a real server confirmed.

## How it showed
With no event triggers, a partition was detached on a shard that had released a bucket. It took a write to that bucket, which the new owner never gets. After `freshet.publish()` it took none.

## Cause
PostgreSQL drops a partition's inherited row triggers, and nothing of Freshet's runs to put [a bar](renamed-in-a-move.md) in their place.

## Why it is open
Two fixes were thought through, and neither was built.

| Option | Obstacle |
| --- | --- |
| Fire `freshet_truncate`, which the partition keeps, for every write statement | It sees no rows, so it must refuse all of them. That breaks the usual way to empty a default partition: detach it, move its rows, attach it. |
| Give each partition a bar beforehand, which sleeps while it is attached | Every row pays for the test. The bar holds oids and the number of buckets, which a dump or a split makes wrong. |

## Test
`TestAPartitionThatIsDetachedUnseenTakesNoWriteInAReleasedBucket` is expected to fail.
