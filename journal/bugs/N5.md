# N5: asynchronous DDL on a lone primary left earlier rows in their old shape

## Found by
An independent tester (a model).

## How it showed
With `synchronous_commit = off`, an update and then `ADD COLUMN` left rows without the column after 18 of 42 migrations.

## Cause
The catalog showed the change before it was flushed. The facts were placed at the flush position, below the update, which was then streamed in the old shape and stored.

## Fix
By [the rule of plain transactions](../plain-transactions.md), a transaction whose id is older than the first sight of the catalog only invalidates its keys, wherever it lies in the log. It came with 8e69c2d.

## Cost
One fill for each such row.

## Test
`TestRowsWrittenJustBeforeASchemaChangeAreNotKeptInTheirOldShape/asynchronously` fails on c2c423e's program. A first version, whose DDL rewrote the table, did not.
