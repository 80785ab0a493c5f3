# nodes-code: A table's owner and the nodes' role could together run code as a mover

## Found by
A model, by reading the set-up's SQL. The test then showed it. It was never released.

## How it showed
While a mover was between its check of a table and its plan, the owner added an index, statistics or a partition with a function of the nodes' role. Nothing stopped or delayed that.
The test only holds the mover's transaction open. No race against `freshet.release` itself was run. An administrator's read-only transaction reads in the same way.

## Cause
The event triggers of [owners-code](owners-code.md) allow whatever nodes may run. Other readers do not trust the nodes' role, and relied on those triggers all the same.

## Fix
If a table's code passes only for the nodes' sake, the migration locks the empty view `freshet.direct_reads`. Such a reader holds a weaker lock on that from before its check.
A first fix locked the table itself, which caused [V704](V704.md).
That is needless if the nodes trust every owner, since a mover must then trust them too. To refuse such code would have stopped the migrations of a table that is served.

## Cost
In that case a migration waits for those readers and for others of its kind, and they for its commit. A table with any code that its schema's owner does not trust is searched twice.

## Test
`TestNoCodeOfTheNodesRoleIsAddedUnderAMovesRead` fails without the fix.
