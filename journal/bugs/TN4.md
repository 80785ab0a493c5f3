# TN4: `Commit` succeeded for a retry whose write no replica had

## Found by
An independent tester (a model).

## How it showed
Under `acks: quorum`, with the replicas stalled, a commit ran out of time. Its retry, with `ON CONFLICT DO NOTHING`, succeeded at once. The session read the row as absent, and a failover lost it with no `LOST`.

## Cause
A transaction that writes nothing logs no commit, and so waits for no replica. `Commit` told `freshet.token` that it had waited.

## Fix
The client also tells it whether the transaction had an id. If not, the function waits for the disk and the quorum itself.

A transaction that takes an id but logs nothing, as by writing only to a temporary table, still waits for nobody. It has no write of its own to keep, and `COMMIT` does the same.
To check every commit against `pg_stat_replication` was considered and not built: that copies the state of all backends, for each write.

## Cost
A commit that wrote nothing now waits for the log before it, for up to 10 s. The session keeps the setting `freshet.wrote_nothing`.

## Test
`TestCommit`'s case of a retry, which got no error before. The tester's script now holds.
