# V506: Concurrent indexes failed each other at serializable

## Found by
An independent tester (a model).

## How it showed
Under that default, 164 of 240 parallel `CREATE INDEX CONCURRENTLY` failed with SQLSTATE 40001, on uncached tables too.

## Cause
The fix of [owners-code](owners-code.md) scanned `freshet.chores` to delete its row, and so read what the others wrote.
While fixing that, it turned out that an index which a domain's check makes during the command's parsing deleted the row too, and so spared the outer index its check.

## Fix
The row is deleted by its address, and only a top-level command makes or deletes one.

## Cost
None.

## Test
`TestSerializableTransactionsMakeIndexesSideBySide` and the domain's case in `TestARefusedConcurrentIndexIsNeverCommitted` failed before.
