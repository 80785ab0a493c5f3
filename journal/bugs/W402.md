# W402: a refused `CREATE INDEX CONCURRENTLY` stopped a table's misses

## Found by
An independent tester (a model).

## How it showed
The command failed for its function, as meant. Misses and migrations then failed too, until the index was dropped.

## Cause
The [check for an owner's code](owners-code.md) counted the invalid index that such a command leaves.

## Fix
At first it passed over invalid indexes, which a `REINDEX` could then bring in unseen. Now the command fails before its first commit, and leaves no index.

## Cost
None.

## Test
`TestARefusedConcurrentIndexIsNeverCommitted` failed before.
