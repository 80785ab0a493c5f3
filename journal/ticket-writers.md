# Tickets: the writers' side

[Tickets](tickets.md) replace a [recorded token's](recorded-tokens.md) second commit. This is how clients take them, how a store turns them on, and what they cost.

## The switch

Release 0.5's clients reject a ticket, even one that a neighbouring service passes on. So an upgraded shard gives none until the operator calls `freshet.switch_tickets(true)`.

| Where to keep it | Verdict |
| --- | --- |
| A setting in each application | Every service must be changed twice. |
| The nodes' file | An upgraded store's file and a new store's look alike, and a writer does not ask a node. |
| A column of `freshet.shard` | It would stop subscribers of all tables, and cost each ticket a query. |
| **A constant function** | Chosen. A dump keeps it, the planner folds it away, and replacing it renews the plans. |

A first set-up turns it on only if the database shows no earlier set-up. A shard that is added asks the others, and stays off if none answers.
To leave it always off would have failed the writes of a new store's SQL callers after a move. A database that is set up anew after `DROP SCHEMA freshet` cannot be told from a new store's.

While it is off, `freshet.ticket` fails. A null would have given a careless caller a session that silently misses its write. Our clients call `freshet.try_ticket`, which returns null.

## Tables without the bucket triggers

We expected those to keep the call after the commit, since a release could come between a ticket and its commit. But a ticket already locks `freshet.ticketed` until its transaction ends, and checks its keys after that.
So a release now waits for that lock, as it does for a table's writers. Either the ticket finds the bucket closed, and the client falls back to a token, or the release reads the write.
That is one line, and it also covers a table that loses its triggers later, which a check at the set-up could not. `TestAReleaseWaitsForATicketOfATableWithoutTriggers` fails without it.

## The Go client's query

A commit is one simple query, in one of three forms. Each begins with a savepoint, so a refused ticket undoes nothing, and the next form is sent.

| Form | Used |
| --- | --- |
| `SAVEPOINT; SELECT freshet.ticket(…); COMMIT` | Once the connection has had a ticket |
| `SAVEPOINT; SELECT freshet.try_ticket(…); COMMIT; SELECT freshet.token(…)` | At first, and while there are none. The last call does nothing if the first gave a ticket. |
| The same without `try_ticket` | When the set-up is old or missing |

So a store with tickets off pays no round trip, and every error of a token is still reached by the same call. After a refusal a connection keeps to the second form for 1,000 tickets.

| Dropped | Why |
| --- | --- |
| No savepoint, and a second trip for the token | A pooler may send that trip to a new primary, which would hide a loss. A missing function would undo the write. |
| A function with no block of its own, whose savepoint the client rolls back (19c2ee76) | It saved 0.03 of a write and a transaction id. But the rollback also forgot that commits are known to wait, and learning that anew made each write cost 7.6. |
| `CALL` in place of `SELECT` | It saved 0.04. We believe, but did not check, that PostgreSQL 16's `pg_stat_statements` would take an entry for each key. |

A ticket cannot see whether its commit waited. So under a quorum our clients get one only while the backend has evidence that commits wait, and only with warnings shown. Otherwise they take a token, which looks at the replicas.
A deferred trigger can undo both after the ticket, so the first two forms also hold a cursor across the `COMMIT` ([TKT4](bugs/TKT4.md)). The figures below are from before that.

**`Session.Commit` still reads pgx's private fields.** Tickets change none of [the reasons](write-owns-the-transaction.md): `tx.Commit` does not show a cancelled wait's warning, cannot share a round trip, and fails when `BeginFunc` repeats it.

The Node.js and Python packages may not rewrite a `COMMIT`, so they send the savepoint and `try_ticket` just before it. That replaces their round trip after it.
They skip a transaction that has no id, whose commit would otherwise begin to wait for replicas.

## rollout

A ticket's position is its mark, so no position shows that a server has the commit. A lent replica must have replayed the mark, and then say that the transaction has ended.
For `Get` and `List`, a ticket ages from the first snapshot of the primary that shows it ended, and not from its first sighting, which can precede the commit.
With no node, a primary vouches for an earlier run's ticket by the note's reach and `pg_xact_status`. For a range of transactions, which some forty writes with no node's answer leave, it goes by the note's `done` or a clean stop ([TKT3](bugs/TKT3.md)).

## Cost

`go test ./internal/postgres/setup -run '^$' -bench Ticket -benchtime 10s` gives the backend's processor time as a multiple of a write with no token, which is about 390 µs.
That is PostgreSQL 18 with two replicas, on disk. Cells are the median and range of three runs, taken in turn with the first row's, on 32 cores with a load of 90 or more.

| Version | `RETURNING freshet.ticket(key)` | `Session.Write` |
| --- | --- | --- |
| Before | 1.31 (1.30–1.33) | 2.45 (2.41–2.45) |
| The client takes tickets | 1.36 (1.31–1.36) | 1.52 (1.51–1.53) |
| The same, with tickets off | | 2.59 (2.57–2.60) |
| **The key's check is one expression, and only our clients prepare the test of their query** | **1.31** (1.30–1.32) | **1.51** (1.50–1.53) |

A write to an uncached table costs 0.77, so over that the last row is 1.7 and 2.0. **The targets of 1.2 and 1.5 are missed.**
The key's check fell from 0.12 to 0.06. But a ticket with no key rose from 1.20 to 1.25, and the only work that we added to it is the test of who calls. So a caller in SQL gains nothing in all.

In single runs of cut-down functions, the two stores took about 35 µs, the message and its rolled-back block 30, the tests of readiness 17, and the call itself 6.
The profile is flat: most of it prepares expressions, which PostgreSQL does anew in each transaction. The client adds about 40 µs to parse and plan its `SELECT`, and 25 for the savepoint.

| Tried, in single runs | Gain |
| --- | --- |
| The key's check written into the ticket | 0.06. Kept. The function is generated, and finds the table by halves, so that it prepares only one table's check. |
| That check as one expression in a function of its own | 0.01 to 0.03 |
| The same without its `search_path`, or with a regular expression | 0.01 more |
| Reading the note's place once, fewer statements, and a cheaper spelling of the id | None |

Our wrong guess was that the number of statements mattered. To reach 1.2, a ticket would have to do without its message or one of its stores, and [each is needed](tickets.md).

### The Go client's query, part by part

With [both](bugs/TKT4.md) of [its checks](bugs/TKT5.md), `Session.Write` costs 1.68 times a plain write. We sent cut-down queries in random order, on backends of their own, in two runs of 15 s. Cells differ by about 0.02 by chance.

| The commit's query | Over a plain write |
| --- | --- |
| As it is | 1.70, 1.67 |
| Without the first `SHOW`; with it as a column of the ticket's `SELECT` | 1.65, 1.67; 1.66 |
| Without either `SHOW` | 1.62 |
| And with a cursor that calls nothing | 1.56 |
| And with no cursor | 1.51, 1.51 |
| And with no savepoint | 1.48 |
| And prepared | 1.41 |
| `RETURNING freshet.ticket(key)`, with no statement of its own | 1.29 |
| The ticket taken inside the cursor, and both `SHOW`s | 1.67, 1.64 |

**We had guessed that the cursor was most of the gap.** It is 0.11 of 0.39. Half comes of the ticket's being a statement of its own, which a client that does not write the caller's SQL cannot avoid.
So no form reaches 1.2, and none that keeps the errors' meaning gains more than chance. The last row would also find out that there is no ticket only after the commit, when a pooler may have left the server. The query stays as it is.

## When a wrapper gets no token

These add to [the manual](../docs/node-client.md#what-the-wrapper-does), for both Node.js and Python.

- A token stands in for the ticket under `synchronous_commit = off`, or if the commit's wait for a replica is cancelled. It then waits until the write is durable.
- A result waits for its token for at most the cache's timeout, and the write otherwise has none. The query is then cancelled. A node-postgres pool replaces the connection.
- Behind a pooler such as PgBouncer, a session also reads strictly for 2 s after each write that has no ticket, since its token may come from another server.
- Prisma runs the `$transaction([...])` calls of one tick as that tick's first caller, whose session then reads strictly too.

## The main job, on an idle machine

Release 0.5 and d7e374e6 ran `tramline-faults.yaml` in turn, three times each, with 4 shards and 4 nodes. The new code has other changes besides tickets, and lacks the Go client's later [check of the standbys](bugs/TKT5.md).

| | Release 0.5 | With tickets | Target |
| --- | --- | --- | --- |
| Writers' CPU, s | 365, 345, 344 | 252, 231, 247 | 0.65 of 0.5's: missed, at 0.72 |
| p99 with no fault, ms | 10.9, 11.1, 10.1 | 5.3, 3.7, 4.3 | 0.5: met, at 0.39 |
| `lost_s` of the failover | 0.32, 0.38, 0.40 | 0.008, 0.003, 0.005 | 0.02 |
| `lost_s` of the lost node | 0.10, 0.06, 0.17 | 0.0004, 0.001, 0.0004 | 0.02 |

In `tramline.yaml`, 6aa3b731's writers took 0.62 of 0.5's time, and its p99 was 0.69 of 0.5's. That was before the Go client held a cursor again ([TKT4](bugs/TKT4.md)), which the runs above include.
With both of its checks, at 4168b1ff, writers took 121, 118 and 116 s against 178, 165 and 175, which is 0.67. The p99 was 5.3, 3.8 and 4.0 ms against 9.7, 11.1 and 10.0, which is 0.40.
