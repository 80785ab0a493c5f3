# N1: a migration that wrote rows and then altered the table left them cached as they were in mid-transaction

## Found by
An independent tester (a model).

## How it showed
After `BEGIN; UPDATE ...; ALTER TABLE ...; COMMIT`, 18 to 20 of 20 reads gave a state that was never committed.

## Cause
The rows were decoded under the old catalog. A node dropped its entries at the new facts, and then stored those rows, whose position was exactly that of the facts.

## Fix
By [the rule of plain transactions](../plain-transactions.md), a commit that is still in the keeper's log when the fingerprint changes, or was decoded under another, only invalidates its keys. It came with 8e69c2d.

## Cost
One fill for each such row.

## Test
`TestRowsWrittenJustBeforeASchemaChangeAreNotKeptInTheirOldShape` fails on c2c423e's program. [The random histories](../random-histories.md#with-a-fix-taken-out) find it too.
