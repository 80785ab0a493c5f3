# A6: a table that was swapped in by renaming was refused, and a dropped database had no recipe

## Found by
An independent tester (a model).

## How it showed
Every read failed until the set-up was run again, though the manual said to migrate as usual.

## Cause
A publication holds a table by its oid.

## Fix
In 8e69c2d. The set-up's event trigger publishes the new table in the same transaction. The manual has recipes for `pg_upgrade` and `DROP DATABASE`.

## Cost
An event trigger runs after DDL.

## Test
`TestATableThatIsSwappedInIsServedWithNoFurtherStep` and `TestADatabaseIsDroppedUnderRunningNodesAsDocumented`. A script on real processes showed the bug at c2c423e, and holds now.
