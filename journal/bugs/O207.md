# O207: A primary that crashed in a move failed its recovery

## Found by
An independent tester (a model), on real processes.

## How it showed
A backend was killed while `freshet.release` waited for a replica. Recovery ended with `could not create file ...: File exists`, and the server shut down. A second start worked.

## Cause
To flush the log in the middle of a transaction, `freshet.flush_log` created an unlogged sequence and rolled that back. The creation was flushed, and the rollback's record was not. Recovery replayed the creation, and then found the empty file that the rollback had left.

## Fix
`flush_log` is gone. A move flushes the log as a token does, with `freshet.await_disk`, and only if a replica lacks it.
PostgreSQL 16 can only wait for its WAL writer, which sleeps for 25 rounds when idle. `await_disk` now wakes it with `pg_log_standby_snapshot()` after one round, if the set-up's role may call that.

## Cost
None on PostgreSQL 17 and later. On a quiet shard of 16 with replicas, each release and take can wait for one `wal_writer_delay`, or up to 25 without that right.

## Test
`TestAMoveGoesOnThroughACrashBeforeAndAfterEachCommit` kills the server twice at each step. Without the fix, it did not start after the release's.
