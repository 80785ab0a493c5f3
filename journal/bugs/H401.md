# H401: An `ANALYZE` on a deposed primary still stopped the shard

## Found by
An independent tester (a model), on real processes.

## How it showed
Reads were refused as after a write, if the analyzed table had a GIN index, or the database had ever had a `VACUUM FULL`.

## Cause
[The audit](housekeeping.md) took the records of any index but a B-tree for writes, and knew the statistics by their first file numbers.

## Fix
Only a change of a table's row, or an extension's own kind of record, is a write. The audit asks the server for the statistics' files, and passes over other databases, whose files it cannot ask for.

## Cost
One connection and one query for each deposed primary.

## Test
Two cases of `TestAnAuditTellsWritesFromHousekeeping` failed before.
