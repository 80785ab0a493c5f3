# N18: after a refused `MULTI`, go-redis before 9.23 returned another key's row

## Found by
An independent tester (a model).

## How it showed
100 of 100 `GET`s got the row of the transaction before them.

## Cause
The node refused `MULTI`, and ran the commands behind it. The client stopped reading at the first error, and took a late row for the next reply.

## Fix
`MULTI` gets `OK`, the commands behind it fail without running, and `EXEC` gets `EXECABORT`. The same kind: a client that sends `CLIENT REPLY OFF` or `SKIP` expects fewer replies
than it gets, so that now closes the connection.

## Cost
None.

## Test
`TestATransactionFailsAsAWholeAndRunsNothing` and `TestAClientThatExpectsNoRepliesGetsNoRowOutOfPlace`, which both failed before.
