# N41: each `Commit` that timed out left a backend on the primary

## Found by
An independent tester (a model).

## How it showed
With the synchronous replica down, a pool of 4 grew to 96 backends, and no one could log in.

## Cause
The client only closed its socket, which a backend that waits for a replica or a lock does not notice.

## Fix
The connection is taken from pgx, and cancelled in the background until the server has replied to the whole batch, for at most 15 s. Its place in a pgxpool is kept meanwhile.
One request, as pgx sends, is not enough: it does nothing if it finds the backend between two statements.

PgBouncer 1.18 has bugs in which it exits if a client goes while its cancel request is under way, so each request is awaited before the socket closes. Through 1.18.0, with deadlines
of up to 2 ms for 10 s, it stayed up with and without a stuck replica. After 3,830 commits behind the stuck replica no backend was left; after 4,470 of pgx's own, 6 were.

## Cost
As with `tx.Commit`, a cancelled wait shows the write before a replica has it. Each commit starts a goroutine.

## Test
`TestCommitWhoseContextEnds`. Five of its seven cases failed before; the other two are for the repeated request. The tester's case peaks at 4 backends.
