# TJ1: a take by the tables' owner waited for no standby

## Found by
An independent tester (a model).

## How it showed
The new shard was a lone `url` with a lagging standby, and its owner, who was no superuser, ran the set-up and the move. The take passed, the originals were deleted, and a failover lost all 100 rows.

## Cause
Without `pg_read_all_stats`, a sender's positions are NULL. So the set-up counted no standby, and the move saw none to wait for. `release` had the same fault.

## Fix
`freshet.standbys` counts a physical stream whose row is hidden as a standby. The set-up's count uses it, and a move fails while there is one, and prints the `GRANT`.

## Cost
On a shard with a standby, the owner needs `pg_read_all_stats` to move buckets. A set-up without it also counts a log archiver of an unknown name; run it again after the grant.

## Test
`TestARoleThatCannotSeeTheStandbysDoesNotMoveBuckets`.
