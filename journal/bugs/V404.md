# V404: A cancelled wait left a token that claimed a record (open on PostgreSQL 16)

## Found by
An independent tester (a model), on real processes.

## How it showed
`SELECT freshet.token()` was cancelled while its [record](../recorded-tokens.md) waited for a replica. It gave a token, which got `LOST` after a quorum's failover.

## Cause
PostgreSQL only warns of a commit's cancelled wait, and the token has been made by then.

## Fix
The function flushes the record and waits for the replicas before the commit, where a cancel is an error. That also limits the wait to 10 s.

PostgreSQL 16 cannot flush on demand, so each token would wait for the WAL writer. To claim no record there, or to spare a token just before a fork, would let a real loss pass.

## Cost
Such a call polls for the replicas, each millisecond, and logs an empty message.

## Test
`TestATokenBySQLFailsIfItsRecordsWaitIsCancelled` fails without the fix, and is expected to on PostgreSQL 16.
