# UC2: A reset of statistics passed for a rollback

## Found by
An independent tester (a model).

## How it showed
On a database with 20,000 tables, 12 of 250 calls of `pg_stat_reset()` made every node drop the shard's rows.

## Cause
The [tally of probes](K3.md) was a table's statistic, and the database's time of reset said when it began. PostgreSQL resets those one after the other, so a probe in between saw the count fall under one time.

## Fix
The tally first moved to `pg_parameter_acl`, which belongs to no database, so that `pg_stat_reset()` does not touch it. But shards on one server then shared the count, and could hide each other's rollback.
It is the database's own again, and a fall counts only across a new connection, since a rollback breaks them all.

## Cost
A keeper that connects in the very middle of a reset can cost the shard its rows once.

## Test
None any more: [landmarks](K3.md#landmarks) have replaced the tally, and its tests went with it.
