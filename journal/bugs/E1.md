# E1: `freshet.token` gave tokens for some commits that were not acknowledged

## Found by
A review (a model) of the manual's exceptions.

## How it showed
After `SET LOCAL synchronous_commit = off` the token lay before its commit. After `local`, or a cancelled wait, it stood for a write that a quorum's failover could lose.

## Cause
Nothing tells a later statement how the last commit ran.

## Fix
The function makes the token true instead of asking. It waits until the insert position is on disk, and under a quorum on the synchronous replicas.
If nothing flushes the log within 5 ms it logs an empty message that does. PostgreSQL 16 cannot flush without a transaction id, so there it relies on the WAL writer's documented bound of three rounds.
Committing a transaction of its own was rejected: that doubles the commits, and does nothing inside an open transaction.

`Session.Commit` sees both the setting and the warning, so its query is exempt. `TestAMultiGetDoesNotLowerTheSession` needs a token that is ahead of frozen replicas, and now uses that query.

## Cost
On a busy primary a call waits for the next flush and its replication, polling each millisecond; that was not measured. On PostgreSQL 16 it can take 600 ms, if the log ends in a record that is no commit and nothing else commits.
On an idle lone server `BenchmarkChecks` took 273 µs for a shard's token, against 192 µs, and 293 against 287 for a key's. That is one run of each, on a machine so busy that `SELECT 1` took 160 and 137 µs.

## Test
`TestATokenCoversACommitThatWasNotFlushed` and `TestThereIsNoTokenForACommitThatNoReplicaHas`, on PostgreSQL 16 and 18. Without the fix five tokens of five lay before their commits, and all three unreplicated commits got one.
