# J809: A ticket made a commit wait for replicas

## Found by
An independent tester (a model).

## How it showed
With the replicas down, a transaction that had written only an unlogged table hung in its `COMMIT`.

## Cause
Any transaction with an id took a ticket. PostgreSQL waits only for one that has written to the log, which the ticket did.

## Fix
A ticket is taken only if the backend's pending statistics show a change of a logged table, and of no other. Otherwise a token follows the commit, and waits for at most `timeoutMs`.
Where that survey finds no unlogged or temporary table, a command's count of rows will do for the next 2 s. So a table that is made unlogged within that time can still get a ticket.

Nothing tells a transaction whether it has written to the log. `pg_locks` comes close, but reading it at each commit would delay all other writers.

A first test stalled the replicas, and hung in one run of two. We believe, but did not confirm, that reading `pg_class` had pruned a page there, which is logged. Any query in the transaction can do that, so a rare wait remains. The counts can also be an earlier transaction's, which gives a ticket to one that has only an id.

## Cost
The backend's processor time for `BEGIN`, an upsert and `COMMIT`, in µs. Cells are three rounds of 100, in turn with release 0.6's, on a very crowded machine.

| | Release 0.6 | This |
| --- | --- | --- |
| A survey at each commit, with 4 tables (dropped) | 1,338, 1,363, 1,424 | 2,015, 1,839, 1,766 |
| The same, with 504 | 1,433, 1,271, 1,197 | 3,696, 2,993, 3,286 |
| **A survey every 2 s,** with 4 tables | 1,269, 1,169, 1,083 | 1,344, 1,178, 1,209 |
| The same, with 504 | 1,061, 1,087, 984 | 1,321, 1,306, 1,260 |

A database that has an unlogged table, or a connection that has had a temporary one, pays for a survey at each commit. A transaction that also changes such a table takes a token.

## Test
"a transaction that logs nothing takes no ticket ...", in clients/node/test/invisible.test.ts.
