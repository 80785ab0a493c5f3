# N14: `freshet.token` gave a token inside a writing statement

## Found by
An independent tester (a model).

## How it showed
`WITH w AS (UPDATE ...) SELECT freshet.token(...)` gave 200 tokens of 200, and most reads with them were stale.

## Cause
The guard looked for a transaction id. Such a `WITH` runs after the main query, so there was none yet.

## Fix
It also refuses while the session holds a `RowExclusiveLock`, which is taken before the statement runs. `pg_locks` takes every partition of the lock table, so it is not read if the client's whole query is the plain call.
Making the rest of the transaction read-only was rejected: drivers without autocommit go on to write in the token's transaction.

[TE4](TE4.md) covers a write that takes its lock after the call.

## Cost
A call inside any other query reads `pg_locks`.

## Test
`TestThereIsNoTokenInAWritingStatement`. Without the fix all four statements got a token.
