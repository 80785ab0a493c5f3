# Fills through a pooler

A fill reads one row from a PostgreSQL server. Nodes need few connections for that, but Go clients that fill their own
misses bring more. Should fills go through a pooler such as PgBouncer?

**Only if the operator sets `fill_url`.** Streams, probes and locks need a session of their own, so a member's `url` can never be
a pooler, and fills needed a second address.

Behind a transaction pooler nothing can be prepared or set for the session. Each batch of fills then opens a transaction, makes its
settings and is planned anew. This is the time for each fill of a 400-byte row on loopback, with PostgreSQL 18 on 32 shared cores,
as the median of three runs of `go test -bench . ./internal/postgres/fill`. The pooled figure includes PgBouncer's own hop.

| Fills waiting | Direct | Through PgBouncer |
| --- | --- | --- |
| 1 | 112 µs | 378 µs |
| 32 | 15 µs | 73 µs |

| Option | Verdict |
| --- | --- |
| Always work as a pooler needs | One path, and every fill pays for planning. |
| A setting that says whether the address is a pooler | One more thing to get wrong. |
| **Tell by the process id in the server's greeting, which a pooler makes up** | Chosen. |

A pooler that leads to another server would give rows whose log positions mean nothing. So each fill checks when its server
started, and `freshet doctor` compares the two addresses.

Never measured: the share of the pooled time that falls on PostgreSQL, a pooler on another machine, and any pooler but PgBouncer.
