# TB5: `pgx.BeginFunc` reported a committed write as failed

## Found by
An independent tester (a model).

## How it showed
With a context that ended as the reply came, or a transaction in a wrapper passed by value, a service charged fares twice.

## Cause
`BeginFunc` commits again after `Commit`, and that fails unsent if the context has ended. A wrapper passed by value was not recognised in the stack trace.

## Fix
The wrapper is found by the address of its box. `BeginFunc`'s commit is sent whatever its context: for that one statement, a tracer is put into pgx's connection, through an unexported field.

The first attempt returned `ErrNoToken` if the context was within 1 ms of its end. That cannot cover a cancellation.

Neither the trace nor the tracer was enough, and [both are gone](../write-owns-the-transaction.md). The costs below went with them.

## Cost
`BeginFunc` may outlast its context by 1 s. It relies on one more of pgx's names. If the connection fails during that empty commit, `BeginFunc` still returns pgx's error.

## Test
`TestCommitNeverInvitesARepeatOfWhatCommitted`, which failed before.
