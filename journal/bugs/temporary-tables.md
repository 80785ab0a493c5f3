# temporary-tables: the event trigger made a temporary table 60 times slower

## Found by
An independent tester (a model).

## How it showed
With 50 cached tables, to create and drop one took 14 ms, and 0.2 ms before the set-up.

## Cause
`freshet.follow_ddl` looked up every cached table before it knew what the command had touched.

## Fix
It returns at once if that was only `pg_temp`. For a drop, the `sql_drop` trigger tells it so.

## Cost
The pair takes 0.29 ms, against 0.22.

## Test
`TestATemporaryTableCostsNoLookAtTheCachedTables`.
