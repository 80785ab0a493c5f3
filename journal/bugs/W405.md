# W405: A new partition waited for another table's migration

## Found by
An independent tester (a model), who tried to break the fix of [brief-filter](brief-filter.md).

## How it showed
While one partitioned table's primary key was replaced, the commit of another's new partition waited with its table locked. Writes hung, misses were refused, and the two could deadlock.

## Cause
A partition with no key leaves publication `freshet_partitions` at once, or the migration's own updates would fail. That locks the publication until the commit.

## Fix
A commit waits 0.1 s for the lock. Failing that, it leaves the listing to the next commit that lists partitions, which is normally the lock's holder, and marks its own so that nodes serve them.
A first try did the listing itself in an exception block, whose later transaction id made each new partition cost a refill.

## Cost
Until it is listed, only the event trigger keeps filters off such a partition. Its table is then refilled.

## Test
`TestANewPartitionWaitsForNoOtherTablesKey` fails without the fix.
