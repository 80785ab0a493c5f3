# TE4: a write that came after `freshet.token` committed with the earlier token (open in part)

## Found by
An independent tester (a model).

## How it showed
`SELECT freshet.token(k), cancel(k)`, with a PL/pgSQL function that writes, gave 100 tokens of 100, and 70 reads with them were stale.

## Cause
The guard of [N14](N14.md) looks once, during the call. A function, a procedure or a later statement takes its locks after that.

## Fix
Unless the call is the client's whole query, it leaves a cursor `WITH HOLD`, whose query `COMMIT` runs. That fails if the transaction has written by then.
A read-only transaction was rejected: PostgreSQL undoes that at the end of a savepoint or an `EXCEPTION` block, and its error does not name the cause.

**Still open:** a call that is a query of its own, followed by a write in the same transaction or pipeline. A driver without autocommit that follows the manual sends
`COMMIT`, `BEGIN`, the call, the next write, `COMMIT`, and so on. A loop that asks too early sends the same statements in the same order, so the server cannot refuse one and not the other.
To refuse both would fail the writes of correct programs. Such a token does cover every commit before it.

## Cost
A call inside a larger query keeps its transaction from writing, and leaves the cursor `freshet_token` in the session. A plain call took 379 µs, against 353 µs, in one run each on a shared machine.

## Test
`TestNoWriteCommitsBehindItsToken`: without the fix, 10 of its 12 writes committed. `TestADriverWithoutAutocommitWritesOnAfterAToken` holds the correct use,
and `TestATokenThatIsAskedForAloneBeforeItsWriteIsRefused` shows what is open.
