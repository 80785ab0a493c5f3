# V704: Two builds of indexes deadlocked on a table with code of the nodes' role

## Found by
An independent tester (a model), on real processes. The first fix of [nodes-code](nodes-code.md) caused it, and it was never released.

## How it showed
One of two `CREATE INDEX` commands failed at its end, also within `pg_restore -j`.

## Cause
Each held the table's `SHARE` lock, and then asked for its strongest.

## Fix
They lock a view that only movers and administrators share with them.

## Cost
None. The table's readers no longer wait.

## Test
`TestTwoIndexesAreBuiltSideBySideOnATableWithTheNodesCode` fails without the fix.
