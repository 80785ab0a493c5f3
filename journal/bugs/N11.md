# N11: a table that Citus distributed went stale, and publishing a columnar table made its inserts fail

## Found by
An independent tester (a model).

## How it showed
As the title says. There is no script, and we did not repeat it on Citus, which no package source at hand has.

## Cause
`create_distributed_table` leaves the table's row in `pg_class` as it was, and sends its writes to shards that are not published. Nothing in the fingerprint changed.
Columnar storage rejects inserts into a published table. The nodes refused such a table, but the set-up and its event trigger still published it.

## Fix
Citus records a normal dependency of each of its tables on the extension, and invalidates the table, in `InsertIntoPgDistPartition` (read in its source). That dependency
is now a fact in the fingerprint, and nodes and the set-up refuse the table by name. Reading `pg_dist_partition` would have needed a second form of every query.

The set-up refuses a table or partition that is not a heap. The event trigger takes one out of the publication, also when `ALTER PUBLICATION` has just added it.

## Cost
One lookup in `pg_depend` for each table and partition in a fingerprint.

## Test
`TestATableThatAnExtensionDistributesIsRefused` writes Citus's dependency for another extension. Without the fix the fingerprint stayed, and the table was served.
`TestOnlyHeapsArePublished` uses a second access method. Without the fix the table was published. Neither runs Citus itself.
