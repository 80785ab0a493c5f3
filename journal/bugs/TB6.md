# TB6: `Commit` gave nil after a `ROLLBACK` statement, and `ErrUnacknowledged` for a durable commit

## Found by
An independent tester (a model).

## How it showed
As the title says; the second with `SET LOCAL synchronous_commit = on` on a connection that had it off.

## Cause
The connection's status was not checked for an ended transaction. `freshet.token` judged the session's setting, after the commit.

## Fix
An ended transaction gives `ErrCommitUnknown`. The token's statement hides the session's setting, since the client judges the transaction's own.

## Cost
After a `COMMIT` statement, `Commit` no longer gives a token. It cannot tell that from a `ROLLBACK`, nor see how durable it was.

## Test
Two cases of `TestCommitDoesWhatTxCommitDoes`, and one of `TestCommitSQL`, which failed before. One replaces a case that expected nil after a `COMMIT` statement.
