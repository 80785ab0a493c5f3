# W402: a refused `CREATE INDEX CONCURRENTLY` stopped a table's misses

## Found by
An independent tester (a model).

## How it showed
The command failed for its function, as meant. Misses and migrations then failed too, until the index was dropped.

## Cause
The [check for an owner's code](owners-code.md) counted the invalid index that such a command leaves.

## Fix
It passes over invalid indexes, as the planner does. A `REINDEX` invalidates the table, so the next batch checks again.

## Cost
That bug's race takes an owner one command in place of two.

## Test
`TestWhatARefusedConcurrentIndexLeavesStopsNothing` failed before.
