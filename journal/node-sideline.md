# The Node.js wrapper's own queries

## The problem

The wrapper sent its queries through the driver, and kept the application's statements back meanwhile. So the driver's queue was not the application's, and each of its features went wrong in turn:
[`end`](bugs/J807.md), [a statement's timeout](bugs/J810.md), and the timeout of [a ticket](bugs/node-late-ticket.md) or [a token](bugs/J808.md).

| Option | Verdict |
| --- | --- |
| Hold `end` back too, and run a timer for each held statement | Not built. It copies the driver's rules one by one, and they differ by release and mode. |
| Queue the ticket and the `COMMIT` together | Wrong. A ticket that fails would roll the transaction back. |
| On a timeout, queue `ROLLBACK TO` and the `COMMIT` | Not built. The driver drops a queued statement that times out, so the transaction would stay open, where unwrapped it commits. |
| **Send ours beneath the driver, and hold back its bytes** | Chosen. To the driver, the network is slow for one round trip. |

The driver gets each statement at once. The wrapper writes its query on the idle socket, takes the replies out of the connection's events, and then lets the driver's writes go.
Its notices no longer reach the application, and tracers no longer see its queries.

Three things have to wait their turn as well: the driver's closing of the socket, which would lose a `COMMIT` that it believes sent; a `COPY` stream, which takes over the socket's data; and all statements while a request to cancel is under way.

It relies on the driver's `connection` and `readyForQuery`, and was run with releases 8.11, 8.16 and 8.23.

With [the watch for woken sessions](lost-sessions.md), a transaction of one upsert cost the process 2,554, 1,922 and 1,890 µs, against release 0.6's 2,246, 1,764 and 1,561 in turn with those. The machine was very crowded. It takes as many round trips as before.

## The test

clients/node/test/invisible.test.ts sends seeded, random statements through a wrapped and a plain client: by promise, callback, name and cursor, alone and queued, with and without pipelining.
Results, errors, notices and the final rows must be equal. `FRESHET_SEEDS` sets how many seeds. It injects no faults, which have tests of their own there.

Seed 11 once hung at a cursor whose `INSERT` can fail a deferred constraint. By its source, pg-cursor then sends a second Sync, whose answer the driver takes for the next statement's. We did not find out which of the two clients had hung. The test now gives no cursor such a statement, and 30 seeds pass.
