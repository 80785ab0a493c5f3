# TX3: a frozen node's fill keeps its lock behind a pooler, or on a Unix socket

## Found by
An independent tester (a model).

## How it showed
Fills went through a PgBouncer that reached PostgreSQL by its Unix socket. A node was stopped in the fill of a 3 MB row. After 40 s the backend still waited to write, with the table's lock, and `ALTER TABLE` timed out.

## Cause
Only `tcp_user_timeout` ends a backend that waits to write, and it does nothing on a Unix socket. Nor did anything end a pooled backend that waited for the rest of a batch, since its peer is alive.

## Fix
Every fill now has a `transaction_timeout`, from PostgreSQL 17 on. That ends the wait for the rest of a batch.

It was meant to end the wait to write too, as the code and the manual had assumed for Unix sockets. It does not: the tester's script still fails. `ProcessClientWriteInterrupt` heeds only a request to terminate.

So only another session can end it. Once a second, each keeper's probe looks for fills of its own role whose transaction is over 5 s old, and terminates them. That covers both cases, on every version.

It first knew a fill by its role and `application_name` alone. A second reader (a model) found that PgBouncer 1.18 leaves that name on the session for a next client that sets none, so an application's
long transaction was taken for a fill if the pooler gave both one role. The session's last statement must now also start with the comment that all of a fill's have.

For a tier with no node that still runs, a filler with such a connection keeps a watchdog session on the member. It sends eight rounds ahead, each of which waits a second and then ends stuck fills.
So the member goes on for 7 s after a freeze. As in [frozen-slot](frozen-slot.md), it sleeps in transactions of 10 ms.

Both ways need a pooler to pass on `application_name` and the role.

**Tried and undone:** on a Unix socket, each lookup became a cursor `WITH HOLD`, whose rows a second transaction sent. That freed the lock. But it gave [a wrong answer](W401.md), and with no kept plans it was [too slow to serve the limit](W407.md).

Not built: sending a pooled batch as one message, which would put keys into the SQL's text.

## Cost
One more setting in each pooled transaction, and one more statement a second in each probe.
Over a Unix socket, or a pooler on 16, each keeper has one more connection while it fills, with 100 empty transactions a second.

## Test
`TestAFillThatIsNeverReadOverAUnixSocketGivesUpItsLock` fails without the watchdog, as does `TestAPooledFillThatIsHalfSentGivesUpItsLock` on PostgreSQL 16.
`TestAnotherNodesProbesEndAFrozenFillAndNothingElse` fails without the probes' look.
