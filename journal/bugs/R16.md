# R16: ordinary writes ended every scout at the same commit

## Found by
An independent tester (a model).

## How it showed
During late decoding, each of these sent the whole shard to the origin: `SET DEFAULT`, a text key in a row of 70 columns, an old row whose key column was added later, and 210,000 changes behind a new scout.

## Cause
A scout ended at whatever it could not name key by key, and its successor read the same log.

## Fix
It names the table, or sums many keys up in a filter, and reads on. It came with 8e69c2d.

## Cost
That table's reads go to the origin until the stream has caught up.

## Test
`TestAScoutNamesAKeyInAnAwkwardPlaceOrElseItsTable` and `TestAScoutReadsPastABacklogOfMoreKeysThanItLists`, adapted to c2c423e, ended the scout.
`TestAScoutNamesTheTableWhereItCannotNameKeysAndReadsOn` has `SET DEFAULT`, and was not run on the old code.
