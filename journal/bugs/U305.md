# U305: A single table's restore is not reported

## Found by
An independent tester (a model), on real processes.

## How it showed
After `pg_dump -t trips` was restored with `--clean`, a session silently read the row from before its own write.

## Cause
Nodes know a restore by schema `freshet` being made anew. Without that, it looks like a migration that replaces the table.

## Fix
The event trigger notes where the log ended when a table is created under a cached name, or a command brings one of Freshet's triggers, as a dump does. Nodes call every earlier token of the shard lost.
A migration is spared if it renames a filled table, or sets the old one aside in the same transaction. With no event trigger, `freshet.publish()` notes a table that has the triggers before it is published.

The position is in a comment, so a restore that is rolled back gives no alarm. It reaches nodes with the catalog, so no row of the new table is served before it.
To change the badge's row, as a whole dump does, would have told nothing to a node that starts later.

## Cost
Tokens of the shard's other tables get `LOST` too. So do all after a migration that drops a cached table and creates it again, and after an archived partition's dump is loaded.
[V406](V406.md) has what is left.

## Test
`TestARestoreOfOneTableIsReported` was expected to fail, and passes. `TestADumpOfOneTableIsReported` and `TestADumpOfOnePartitionIsReported` use `pg_dump`. `TestAMigrationThatReplacesATableLosesNothing` has what must give no alarm.
