# TE4: a write that came after `freshet.token` committed with the earlier token

## Found by
An independent tester (a model).

## How it showed
`SELECT freshet.token(k), cancel(k)`, with a PL/pgSQL function that writes, gave 100 tokens of 100, and 70 reads with them were stale.

## Cause
The guard of [N14](N14.md) looks once, during the call. A function, a procedure or a later statement takes its locks after that.

## Fix
Unless the call is the client's whole query, it leaves a cursor `WITH HOLD`, whose query `COMMIT` runs. That fails if the transaction has written by then.
A read-only transaction was rejected: PostgreSQL undoes that at the end of a savepoint or an `EXCEPTION` block, and its error does not name the cause.

A call that is a query of its own cannot be refused. A driver without autocommit that follows the manual sends `COMMIT`, `BEGIN`, the call, the next write and `COMMIT`, just as a loop
that asks too early does. We first took that to mean that no fix was possible, but one token can be right for both. Unless the call is a simple query that began its transaction, the token gets an
*open* part: timeline 0, and a position that never comes. The first read of that shard waits for a new proof, which has every commit before it, and lowers the part to that. The part is never lost.

Rejected: a transaction id in the token, since an idle transaction would then hold back vacuum; an ordinary part for the whole shard, which a failover would report as lost although the write survived;
and shedding the part 2 s after a node first saw it, which needs memory for every write.

Such a token cannot report the loss of the later write until its key has been read. A write that was committed and lost leaves the same token and the same surviving log as no write at all,
which must get no `LOST`. That is part of [K4](K4.md). Nor does a token that a read has returned cover a commit that came after that read.

## Cost
A call inside a larger query keeps its transaction from writing, and leaves the cursor `freshet_token` in the session. A plain call took 379 µs, against 353 µs, in one run each on a shared machine.
Through the extended protocol, or within a transaction, a token is about 45 bytes longer until its shard has been read. The first such read waits for a proof, as a strict read does. `Session.Commit` pays neither.

## Test
`TestNoWriteCommitsBehindItsToken`: without the fix, 10 of its 12 writes committed. `TestADriverWithoutAutocommitWritesOnAfterAToken` holds the correct use,
and `TestATokenThatIsAskedForBeforeItsWriteCoversIt` read the old row without the open part.
