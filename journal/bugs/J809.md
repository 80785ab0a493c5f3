# J809: A ticket made a commit wait for replicas

## Found by
An independent tester (a model).

## How it showed
With the replicas down, a transaction that had written only an unlogged table hung in its `COMMIT`.

## Cause
Any transaction with an id took a ticket. PostgreSQL waits only for one that has written to the log, which the ticket did.

## Fix
A ticket is taken only if the backend's pending statistics show a change of a logged table, and of no other. Otherwise a token follows the commit, and waits for at most `timeoutMs`.

Nothing tells a transaction whether it has written to the log. `pg_locks` comes close, but reading it at each commit would delay all other writers.

A first test stalled the replicas, and hung in one run of two. We believe, but did not confirm, that reading `pg_class` had pruned a page there, which is logged. Any query in the transaction can do that, so a rare wait remains. The counts can also be an earlier transaction's, which gives a ticket to one that has only an id.

## Cost
Each ticket reads the rows of `pg_class` that are not built in, so its cost grows with the number of tables and indexes. A transaction that also changes a temporary or unlogged table takes a token.

## Test
"a transaction that logs nothing takes no ticket ...", in clients/node/test/invisible.test.ts.
