# TE3: on PostgreSQL 16, a token could be from before its commit

## Found by
An independent tester (a model).

## How it showed
With the WAL writer stalled, a commit under `SET LOCAL synchronous_commit = off` got a token, and a read with it was stale.

## Cause
`await_disk` returned after three rounds of the WAL writer, flushed or not. It took a log that stayed unflushed for one that ends in no commit.

## Fix
It returns only when the log is flushed, and otherwise fails. PostgreSQL 16 has no function that flushes, but its WAL writer flushes every full page, so the function fills the page with a message.
`freshet.flush_log` was rejected: it takes a transaction id and a lock, and fails in a read-only transaction.

## Cost
On PostgreSQL 16, if nothing flushes the log within 5 ms: up to 8 kB of WAL, and a wait for the WAL writer. Four such calls took 107 to 163 ms, and 600 ms before.
An idle WAL writer sleeps for 25 rounds, so the wait can reach 5 s.

## Test
`TestAStalledWALWriterLeadsToNoEarlyToken`, which without the fix fails on PostgreSQL 16 only, and `TestATokenIsGivenWhileTheLogEndsInAnOpenTransaction`.
