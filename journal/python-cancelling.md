# Ending the Python wrapper's late queries

A token's query can wait long for replicas, and the connection's next statement waits behind it ([Y808](bugs/Y808.md)). The first fix called psycopg's `cancel_safe`, which could [hang](bugs/Y901.md) or [hit a later statement](bugs/Y904.md).

| Option | Verdict |
| --- | --- |
| Never cancel, as in release 0.6 | A page that only reads waits 10 s for each doubtful `SELECT`. |
| `statement_timeout` | It does not end a commit's wait for replicas. `freshet.token` records its position only if it begins its transaction and ends its query, so the setting would take two more round trips, and leak behind a pooler. |
| `pg_cancel_backend` on a second connection | It needs a login and a free slot just when they are scarce, and a pooler hides the process id. |
| `PQcancel` in a thread | psycopg-c 3.2.3 holds the GIL, and under gevent a thread is a greenlet. |
| **A request that never blocks, and outlasts its call** | Chosen. We built only this one. |

**The rule.** A result waits for a bounded time. The connection stays the wrapper's until the query has ended and the server has hung up on the request. There is one request at a time, and one that has yet to be sent is dropped when the query ends.

From release 17, libpq has such requests. An older one has no function that gives the secret key, so the wrapper reads it from `PGcancel` through ctypes. It checks that the process id stands where it should, and otherwise cancels nothing.
The tests run under libpq 16. We also ran them under libpq 18, and tried psycopg's pure Python build, gevent and eventlet by hand.

## The ticket's survey

Each ticket's query [looked at all tables](bugs/J809.md). As in Node.js, a survey that finds all of them logged now holds for 2 s, for transactions whose counts of rows show a change. A write by a function still takes a survey.

The backend's processor time for `BEGIN`, an upsert and `COMMIT`, in µs. Cells are three rounds of 400, in turn, at a load of 35 on 8 cores.

| More tables | A survey at each commit | Every 2 s |
| --- | --- | --- |
| None | 1,354, 1,505, 1,474 | 1,080, 945, 1,054 |
| 10,000 | 8,645, 8,264, 7,125 | 1,097, 1,132, 742 |
