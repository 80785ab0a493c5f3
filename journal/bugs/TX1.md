# TX1: `Commit` called a retry acknowledged when the primary stopped under its wait

## Found by
An independent tester (a model).

## How it showed
A primary had lost its replicas. An idempotent retry found its write done, logged nothing, and waited in `freshet.token`. The primary was then fenced, and `Commit` gave `ErrNoToken`, which says that the commit is acknowledged. The failover lost the row: 3 of 3 ways of stopping the backend.

## Cause
Since [TN4](TN4.md), a commit that logged nothing is known to be acknowledged only once `freshet.token` has waited. The verdict still took any other end of that statement than its own refusal for a mere lack of a token.

## Fix
Without a token, a commit counts as acknowledged only if its transaction had an id and the token's statement was not interrupted. Otherwise the error is `ErrUnacknowledged`.

An id alone would not do, since a write to an unlogged table takes one and waits for no replica. Always giving `ErrUnacknowledged` would break programs that run before the set-up, for which the release promises `ErrNoToken`. So a transaction that has an id, logs nothing, and meets a broken set-up is still told `ErrNoToken`.

## Cost
A write whose connection fails between its commit and its token is now `ErrUnacknowledged`, though it may be durable. The cursor has one more column.

## Test
`TestCommit`'s retry after `pg_terminate_backend`, and the last step of `TestCommitOnAShardWithoutReplicas`. Both got `ErrNoToken` before.
