# unread-rewrite: Two migrations changed rows' buckets unchecked

## Found by
A model, by reading the set-up's SQL. The test then showed it.

## How it showed
After `SET EXPRESSION` and `DROP EXPRESSION` on a generated routing column, or `ALTER ... TYPE ... USING` with `freshet.mover` on, a row was in another shard's bucket while `freshet.confined` stayed true. Nodes rely on that to report a row as absent. The test runs no node.

## Cause
`SET EXPRESSION` rewrites rows and leaves the triggers, so `freshet.guard` finds nothing untested. For a mover, `freshet.refuse_strays` reads nothing, since a move's copies look like strays.

## Fix
- A table's stamp names the expression of its routing column, so a new one has the rows read.
- A mover's migration, set-up and `freshet.confine()` read rows as anyone's do. Another shard's row does not fail them, since it may be a move's, but leaves the table unchecked.
  Three cases are still believed: a shard that owns no bucket, a set-up that finds rows in released buckets, and a partition with no row in the shard's buckets, all of which the mover could as well have inserted.

To go by the table's file would have had it read after each `VACUUM FULL`, and would miss a virtual column.
The first query for the expression was a join, which made a set-up of 2,000 partitions take 33 s instead of 2.

## Cost
`DROP EXPRESSION` on a routing column reads the table too. If a mover retypes a routing column, or adds a table, beside a move's rows, that table's absent keys are refused until `freshet.confine()` after the move.

## Test
`TestANewExpressionForARoutingColumnHasTheRowsRead`, `TestAMoversMigrationVouchesForNoRowOfAnotherShard`, `TestAMoverAttachesOnlyCopiesUnremarked` and `TestRandomMigrations` fail without the fix.
