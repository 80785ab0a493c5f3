# flusher: no move was possible after a failover on PostgreSQL 16

## Found by
The tests of moves, run on PostgreSQL 16.

## How it showed
On a promoted replica, `release` and `take` failed with `bad magic number in sequence "flusher"`.

## Cause
They flush the log by restarting an unlogged sequence, whose page was all zeros after the promotion. Probably the replica had not written the replayed page out before it reset its unlogged relations; that was not traced.

## Fix
The sequence is created and rolled back in the same call ([TR6](TR6.md)), so none outlives a transaction. The set-up drops the old one.

## Cost
The role that first ran the set-up must keep the right to create in schema `freshet`.

## Test
`TestTakeRefusesABackupFromTheMiddleOfTheCopy`, `TestTakeRefusesACopyFromAnotherPromotionToItsTimeline` and `TestTakeRefusesAWriteThatTheOldShardsFailoverDiscarded` failed on PostgreSQL 16.
