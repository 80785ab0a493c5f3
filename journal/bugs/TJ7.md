# TJ7: neither a move nor the set-up checked a table whose routing did not fit

## Found by
An independent tester (a model).

## How it showed
A lone shard with a `uuid` table was split by modulo, and given a second shard. The set-ups passed, and the table was refused. A take passed without its rows.
The table was then given a hash routing, the set-up passed again, and 58 of 200 rows read as absent.

## Cause
A routing that does not fit gives a NULL bucket, which both checks passed over. And the set-up excused rows in released buckets for any table that it had known, although under a new routing no move had left them there.

## Fix
`freshet.require_buckets` fails a move's scan, and the set-up of a store with several shards, if a table's rows are in no bucket. A lone shard still serves such a table, as in the last release.
Rows in released buckets are excused only at the upgrade from format 2, which recorded no routing.

## Cost
Before a table's routing changes, the rows that moves left behind must be deleted. The check reads a row, so an empty table passes the set-up; the nodes refuse it, and a move fails once it has a row.

## Test
`TestNoBucketMovesWhileATablesRoutingDoesNotFitIt` and `TestANewRoutingIsCheckedInBucketsThatHaveMovedAway`.
