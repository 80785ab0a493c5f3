# TO6: a new primary key routed a table by another column

## Found by
An independent tester (a model).

## How it showed
After `ADD PRIMARY KEY (tenant, id)` on a table that was sharded by `id`, half of its rows read as absent, under a green status. So did a change to `text` of a key that was routed by range.

## Cause
With no `route_by`, a table is routed by its key's first column. The set-up recorded the empty setting, and not the column that it stood for.

## Fix
The set-up records the routing column's kind of type, name and number. Nodes refuse the table if the column is of another kind, or has neither that name nor that number, and the next set-up checks the rows again.
Either is enough, so that a rename, a swap of tables and a wider column under the old name need no set-up. A column of other values that takes the name is therefore not noticed: that is rows written to the wrong shard, [K5](K5.md).

## Cost
`freshet.shard.prefixes` has two more elements for each table. A shard without them is not checked until its next set-up.

## Test
`TestAMigrationDoesNotRouteATableByAnotherColumn`, which failed before. The tester's script now gets refusals that name the column.
