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
Two kinds of transaction still hold the publication's lock for long: see [unlisted-after-rollback](unlisted-after-rollback.md).

## Cost
A commit with a new partition waits for another such commit, for up to 10 s, where it gave up after 0.1 s. Its table stays locked meanwhile.
Four jobs each added two partitions to a table of their own, while a synchronous replica took 1 s for each commit. In one run each, the slowest took 6.3 s and no partition was left out; under 0.5's set-up it took 2.1 s, and three were.

## Test
`TestAPartitionIsListedOnceALongMigrationBesideItHasEnded` and `TestTwoCommitsAtOnceListBothTheirPartitions` failed before.
