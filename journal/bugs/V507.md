# V507: A parallel restore of a cached partitioned table deadlocked

## Found by
An independent tester (a model), on real processes.

## How it showed
Steps of `pg_restore -j4` failed with deadlocks, which left the table without its primary key, and refused. def741c did not do that.

## Cause
PostgreSQL locks a table before its partitions. After a command on a partition of an unpublished table, the event trigger locked the table to decide on its listing, which is the other order.
The table's own key, or any command that reaches down, had the table and waited for that partition. A second cycle was with a `COPY` into a partition, which locks its table only at the first row.

## Fix
A command on a part of an unpublished table, or on a partition's own `freshet_` triggers, takes the table's lock before it runs. A comment takes none, since only the birthmark needs a look.
Where Freshet needs a whole tree, for a new key or a dump's trigger, it takes all the locks or none, [within a limit](V602.md).

The comment's lock-free `GRANT` then met another job's under load, which failed with "tuple concurrently updated". It now locks the one table that it grants.

To lock the table before every command on a partition was rejected: a long one would hold up a new partition, and with it all of the table's readers.

## Cost
The keys of one table's partitions are restored one at a time. Their rows and other indexes still load in parallel.
While a table is unpublished, `VALIDATE CONSTRAINT` on a partition can still deadlock with DDL on the table, as can a command that makes a partition unfit. One of the two then fails whole.

## Test
`TestCommandsOnAnUnpublishedTableAndItsPartitionDoNotDeadlock` and `TestAPartitionIsLoadedWhileItsTableGetsItsKeyAndTriggers` stage each cycle, and fail without the fix. So do `TestATableIsPublishedWhileItsBirthmarkIsRestored` and `TestAPartitionsTriggerIsRestoredBesideItsPublishedTablesForeignKey`, and so did `TestAPartitionedTableIsRestoredInParallel`.
160 restores of three tables with sub-partitions, foreign keys and triggers, by 3 to 9 jobs on PostgreSQL 16 and 18, had no error.
`TestAPartitionIsMadeUnfitBesideItsTablesMigration` is expected to fail. To lock ahead for such commands too was not tried.

## The open cases, as users meet them
DDL on a partitioned table can deadlock with a command that makes one of its partitions unfit to cache, such as `SET UNLOGGED`, or validates a constraint there while the table is unfit. Run the failed one again.
