# left-unlisted: An ordinary new partition left its table read from the database for good

## Found by
An independent tester (a model), as a cost of the fix of [brief-filter](brief-filter.md).

## How it showed
A partition stayed out of `freshet_partitions` after every migration had ended:

- It was added beside a migration of another partitioned table that had run `SET CONSTRAINTS ALL IMMEDIATE`, as Django's do. It did not matter whether that one committed.
- Two jobs committed partitions of two tables at once, and the first took over 0.1 s, as when it waits for a replica.

## Cause
A commit that cannot lock the publication leaves its partition to the holder's commit. In both cases the holder had already done its listing: `SET CONSTRAINTS` fires the deferred trigger that stands for the commit.

## Fix
The trigger adds a second chore, and lists only if that one is still deferred, which it is only at a commit. Commits then list in turn, by a lock on `freshet.chores`.

## What is left
A migration still takes the publication's lock early if it makes a partitioned table unfit, as by dropping its key. If it rolls back, a partition that was added meanwhile waits for the next such table's migration, or for `freshet.publish()`, which `doctor` advises. Nothing runs at a rollback.

| Not built | Why |
| --- | --- |
| A keeper lists it | Nodes promise to write nothing, and to take no transaction id. |
| A spare publication | Streams would have to restart, and facts to follow two lists. A migration could hold both locks. |

## Cost
A commit with a new partition waits for another such commit, for up to 10 s, where it gave up after 0.1 s.

## Test
`TestAPartitionIsListedOnceALongMigrationBesideItHasEnded` and `TestTwoCommitsAtOnceListBothTheirPartitions` failed before.
