# UC2: A reset of statistics passed for a rollback

## Found by
An independent tester (a model).

## How it showed
On a database with 20,000 tables, 12 of 250 calls of `pg_stat_reset()` made every node drop the shard's rows.

## Cause
The [tally of probes](K3.md) was a table's statistic, and the database's time of reset said when it began. PostgreSQL resets those one after the other, so a probe in between saw the count fall under one time.

## Fix
The tally is now that of `pg_parameter_acl`, which belongs to no database. `pg_stat_reset()` does not touch it, and so can no longer hide a rollback either. A reset of that catalog alone sets the time of database 0, as seen on PostgreSQL 16, 17 and 18.
In older source it sets the time of the caller's database. There, such a reset would cost the shard's rows once.

## Cost
Shards on one server share the count.

## Test
`TestAResetOfTheDatabasesStatisticsLeavesTheCount` failed before. `TestNoOrdinaryEventLooksLikeARollback` has the reset of the catalog alone.
