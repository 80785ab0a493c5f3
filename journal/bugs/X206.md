# X206: A receipt left out a table that had no primary key

## Found by
An independent tester (a model), on real processes.

## How it showed
A release ran between `DROP CONSTRAINT` and `ADD PRIMARY KEY`. The take accepted a copy with none of that table's rows. A table that was renamed away, or had a view in its place, fared the same.

## Cause
`freshet.tables_to_move` listed the tables that it could read, and passed over the others.

## Fix
It starts from the configured tables, and fails with 55000 unless it has listed the relation of each.

## Cost
No bucket moves while a configured table is missing. The error says to finish the migration, or to take the table out of the file.

## Test
`TestAMoveFailsWhileATableCannotBeRead`. Without the fix, the release and the take succeeded in all three variants.
