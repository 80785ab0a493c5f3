# TN4: `Commit` succeeded for a retry whose write no replica had

## Found by
An independent tester (a model).

## How it showed
Under `acks: quorum`, with the replicas stalled, a commit ran out of time. Its retry, with `ON CONFLICT DO NOTHING`, succeeded at once. The session read the row as absent, and a failover lost it with no `LOST`.

## Cause
A transaction that writes nothing logs no commit, and so waits for no replica. `Commit` told `freshet.token` that it had waited.

## Fix
The client notes where the log ended just before its commit, and `freshet.token` sees that so much is on disk and, under a quorum, on the replicas. After a commit that logged anything, it is.

The first fix waited only if the transaction had no id, which left [TP3](TP3.md).

## Cost
Under a quorum, each `Commit` reads `pg_stat_get_wal_senders()` once. A commit that logged nothing, or whose wait was cancelled, waits for the log before it for up to 10 s. The session keeps the setting `freshet.commit`.

## Test
`TestCommit`'s case of a retry, which got no error before. The tester's script now holds.
