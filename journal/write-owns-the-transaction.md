# `Session.Write` owns the transaction

## The problem

`Session.Commit` ends a transaction that other code has begun, by its own batch on that transaction's connection. So it has to know three things that pgx does not tell:
whether this is a savepoint, what `tx.Commit` would send, and whether `pgx.BeginFunc` will commit it again. It read unexported fields for the first two, searched a stack trace for the third,
and put a tracer into the connection so that `BeginFunc`'s commit outlasted its context.

That was mended twice ([TB5](bugs/TB5.md), [TI6](bugs/TI6.md)), and `BeginFunc` still called a committed write failed in three ways: with 60 frames on each side of it, since a trace leaves out its middle;
when `Commit` ran on another goroutine; and when the connection failed before its empty commit.

## The new call

`Write(ctx, db, change)` begins the transaction, so it knows all three, and uses only what pgx exports. The manual and the examples teach it.

- `db` must have `BeginTx`, which a `pgx.Tx` lacks, so a savepoint does not compile. A single connection that is already in a transaction is refused.
- Keys are named by `tx.Changed`, not as arguments, since an insert often learns its key from `RETURNING`.
- The error of `change` is wrapped in `ErrNotCommitted`. If it tells of another commit, as on a second shard, only its text is kept: one error must not match two outcomes.
- It does not retry. Only the caller knows whether `change` can run twice.

## `Commit` stays, and the stack goes

The aim was to keep `Commit` with nothing unexported. That cannot be right for both of these callers, who pass the same value:

1. One calls `pool.Begin` and `Commit`, and never touches the transaction again. Its connection returns to the pool only through `tx.Commit` or `tx.Rollback`, and both mark the transaction closed.
2. One calls `Commit` inside `BeginFunc`, which then returns the result of `tx.Commit`. For a closed transaction that is an error.

| Option | Verdict |
| --- | --- |
| Always close it | The second caller repeats a committed write. |
| Always leave an empty transaction open | The first caller's pool runs dry. |
| Walk the whole stack, and refuse inside `BeginFunc` | Misses another goroutine, and breaks a documented use. |
| Look at all goroutines | Stops the world for each commit. |
| Remove `Commit` | Breaks every released writer, and those whose framework begins the transaction have no other call. |
| **Close it, and then replace its value with a transaction that has no server** | Right for both, with no need to tell them apart. |

Only the last was built. The replacement is a real pgx transaction on a connection in memory, which accepts `commit` under any context, and refuses all else.
It is made before the commit, so a release of pgx that does not fit gets `ErrNotCommitted`.

`Commit` still reads two unexported fields: the transaction inside `LargeObjects`, and `commitQuery`. Without the first it would commit the transaction around a savepoint. Without the second it would commit a dry run.

## Cost and gain

- Each `Commit` spends 9 to 11 µs and 16 kB on the replacement (`BenchmarkNewCommitted`, three runs on a busy machine). The look at the stack took 2.4 µs, or 44 µs inside `BeginFunc`. `Write` pays neither.
- Inside `BeginFunc` the second round trip is gone, and so is the second by which it could outlast its context.
- At first `tx.Rollback` then returned nil, in the belief that pgx would wrap any error of the replacement's. A second reader (a model) found that this calls a committed write undone, also after `ErrUnacknowledged`.
  Pgx passes on the error of a socket's read as it is, so the replacement now gives `pgx.ErrTxClosed` that way. Pgx starts a short-lived goroutine to close it.
- A function that defers its own `tx.Rollback` inside `BeginFunc` still makes that return `pgx.ErrTxClosed`, as it would with `tx.Commit`. Pgx closes the transaction after the replacement's last chance to act.

That reader also looked for exported ways to the two fields. The server can say whether a savepoint is open, but a nested `Rollback` leaves one open in an outermost transaction too.
And `tx.Commit` shows its query only by sending it, after which a pool has taken the connection back and no token can be read on it.

`TestBeginFuncNeverCallsACommittedWriteFailed` has the three histories, each of which failed before. `TestWrite`, `TestRollbackNeverCallsACommittedWriteUndone` and `TestACommittedTransactionReachesNoServer` cover the rest.
