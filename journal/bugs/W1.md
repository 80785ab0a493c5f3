# W1: a write that was open across DDL which does not wait for it, or DDL that was undone unseen, left wrong rows

## Found by
An independent tester (a model).

## How it showed
An update was open while its table was published, a label renamed, a composite type changed or its partition half detached. The old row was still served 22 s later.
Swapping two columns' names and back served a column that is not cached.

## Cause
PostgreSQL decodes each change under the catalog of its own moment, and leaves out what was then not published. The tier stored whatever came, and its fingerprint did not show undone DDL.

## Fix
See [the rule of plain transactions](../plain-transactions.md), which came with 8e69c2d. TA3 and half-shown-ddl close two more ways to the same end.

## Cost
One fill for each row of a transaction that is not plain. A newly published table is cached for under 2 s at a time until its old writers have ended.

## Test
`TestDDLThatNoProbeSeesLeavesNoWrongRow` and `TestASchemaChangeThatIsUndoneInItsTransactionLeavesNoWrongRow` give wrong rows on c2c423e's program.
`TestAWriteThatIsOpenAcrossACatalogChangeLeavesNoWrongRow` gave one on a quorum with the wait for writers taken out. [The random histories](../random-histories.md#with-a-fix-taken-out) find it too.
