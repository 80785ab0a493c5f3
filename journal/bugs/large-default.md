# large-default: an added column's default went whole into every node's catalog

## Found by
A developer (a model), following a tester's lead.

## How it showed
The lead was that `ADD COLUMN` might take a cached row past its limit or a frame's. It does not: a row at the limit is served, and one a byte over is rejected.
But a default of 500,000 control characters put 3 MB into the catalog, which every node holds for every shard, outside any budget.

## Cause
The catalog carries the value that old rows lack, so that nodes can add it. PostgreSQL keeps that in one page, but compressed.

## Fix
The catalog's query leaves out a value whose text is over 4 KiB. Such a column is treated like any other change of the table.

## Cost
Adding such a column drops the table's entries.

## Test
`TestALargeDefaultStaysOutOfTheCatalog`. `TestAnAddedColumnTakesACachedRowToItsLimitAndNoFurther` tries the tester's first guess, and passed before.
