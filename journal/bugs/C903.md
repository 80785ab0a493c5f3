# C903: a write that was rolled back was said to be on the primary

## Found by
An independent tester (a model).

## How it showed
A serializable transaction with `synchronous_commit = off` failed at its `COMMIT`, with 40001. `Session.WriteTx` returned `ErrUnacknowledged`, which says that the primary committed, and hid the 40001.

## Cause
`freshet.watch_commit` warns of a weak commit before PostgreSQL's last check for a serialization failure. The client took that warning, like one of a cancelled wait, as proof of the commit.

## Fix
That warning counts only once the server has said `COMMIT`. The packages do not use it.

## Cost
None.

## Test
`TestAWeakCommitThatFailsIsNotCommitted`.
