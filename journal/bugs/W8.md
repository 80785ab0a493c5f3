# W8: a rolled-back savepoint was served

## Found by
An independent tester (a model).

## How it showed
193 to 197 of 200 keys showed a write that had been rolled back, to strict reads too.

## Cause
PostgreSQL sends no Stream Abort for a subtransaction that it spilled to disk before streaming it.

## Fix
A subtransaction's change that comes in a segment only invalidates its key. It came with 8e69c2d.

## Cost
One fill for each such row.

## Test
`TestASpilledSavepointThatIsRolledBackLeavesNoTrace` had 194 to 197 wrong keys on c2c423e's program. [The random histories](../random-histories.md#with-a-fix-taken-out) find it too.
