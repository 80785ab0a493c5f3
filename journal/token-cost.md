# What a token costs the primary

**Problem.** A one-row transaction with its token took the backend 2 to 5 times the CPU time of one on a table that is not cached.
Only a number under `modulo` had a short cut. Any other key read the catalog at each commit. The target was 1.3, and **it is not met**.

## Where it stands

`go test -run '^$' -bench TokenCost -benchtime 6x ./test/commit` on two cores of a busy EPYC, with PostgreSQL 18, one writer and a superuser. A plain transaction takes about 300 µs.
Cells are ratios to it: before, **after** (its worst run), as medians of three runs in turn. Runs differ by 0.2 or more.
The floor is the interlock with `COMMIT; SELECT pg_current_wal_flush_lsn()`, which checks nothing. It alone takes all that the target allows.

| `acks` | Keys | Floor | `freshet.token` | `Write` | `Commit` | `CommitSQL` |
| --- | --- | --- | --- | --- | --- | --- |
| primary | None | 1.33 | 1.8, **1.5** (1.6) | 2.7, **1.6** (1.8) | 2.7, **1.7** (1.8) | 2.9, **2.0** (2.0) |
| primary | One number | 1.28 | 2.0, **1.6** (1.8) | 2.9, **1.7** (1.9) | 2.9, **2.0** (2.1) | 3.1, **2.0** (2.1) |
| primary | Four numbers | 1.26 | 2.1, **1.8** (1.9) | 2.9, **1.9** (1.9) | 3.2, **2.0** (2.0) | 3.5, **2.0** (2.1) |
| primary | Text, `crc32` | 1.31 | 3.0, **1.6** (1.7) | 4.1, **1.8** (2.0) | 3.9, **1.9** (1.9) | 4.2, **2.1** (2.1) |
| primary | Uuid, `postgres` | 1.39 | 2.7, **1.8** (1.9) | 3.9, **1.9** (2.1) | 4.2, **2.2** (2.3) | 3.9, **2.1** (2.3) |
| primary | Two columns, `murmur3` | 1.41 | 3.2, **1.9** (1.9) | 3.8, **2.0** (2.1) | 4.4, **2.1** (2.1) | 4.2, **2.2** (2.6) |
| quorum | None | 1.28 | 2.2, **1.8** (2.0) | 2.9, **1.9** (2.0) | 2.8, **1.9** (1.9) | 2.9, **2.1** (2.2) |
| quorum | One number | 1.35 | 2.5, **1.8** (2.0) | 2.9, **2.0** (2.0) | 3.0, **2.0** (2.1) | 3.2, **2.3** (2.5) |
| quorum | Four numbers | 1.49 | 2.5, **1.9** (2.0) | 3.3, **2.0** (2.1) | 3.3, **2.0** (2.1) | 3.5, **2.2** (2.3) |
| quorum | Text, `crc32` | 1.24 | 3.4, **1.9** (2.0) | 4.0, **1.8** (2.2) | 4.0, **2.0** (2.1) | 4.7, **2.1** (2.4) |
| quorum | Uuid, `postgres` | 1.29 | 3.3, **2.0** (2.0) | 4.2, **2.0** (2.1) | 4.0, **2.0** (2.1) | 4.7, **2.1** (2.2) |
| quorum | Two columns, `murmur3` | 1.39 | 3.7, **2.0** (2.3) | 4.2, **2.2** (2.2) | 4.7, **2.2** (2.2) | 5.1, **2.4** (2.7) |

## Each change

One number, in another series of three runs. Each line includes those above it. Cells: `primary`; `quorum`.

| Change | `freshet.token` | `Write` |
| --- | --- | --- |
| Before | 1.9; 2.2 | 3.0; 3.3 |
| The shard's facts and each table's key are constants of cached plans | 1.8; 1.9 | 2.5; 2.7 |
| The client reads no table, and runs its cursor with no `FETCH` | | 2.3; 2.4 |
| A direct connection prepares its two statements | | 1.8; 2.1 |
| The quorum's check has no aggregate and no regular expression | No gain seen | 1.8; 1.9 |

**No held cursor (7866e27) was removed.** `SET CONSTRAINTS ALL IMMEDIATE` and a prepared `SELECT` gave 1.8; 1.8, against 1.7; 2.0 in the same series.
It would also change what commits: a deferred trigger could no longer insert a child before its parent.

## What keeps the constants right

| Constant | Renewed by |
| --- | --- |
| Timeline, run, database | Nothing. They cannot change while a session is on a primary, and on a replica the function fails before it plans them. |
| Epoch, badge, quorum, open buckets | Triggers on their tables, which replace `freshet.compiled()`. |
| A table's key and routing | `freshet.publish`, after each migration. Each table has its own function, so two migrations do not replace the same one. |

Two simpler designs were dropped by reasoning alone:

- An immutable function that reads the tables. A plan that is renewed under an older snapshot would keep the old epoch for good.
- A function of its own for the epoch. A session could learn of a take's buckets first, write to one, and get a token of the old epoch.

A second look found three ways to an old constant. Each is a test in `token_session_test.go`.

| History | Result | Fix |
| --- | --- | --- |
| The token's transaction began before a move or a set-up, and took no new lock | The old epoch, buckets and `acks` | Such a call takes a lock and gives it back, which takes in invalidations. |
| A subscription changed the epoch or `acks`, which fires no statement's trigger | The subscriber kept those of its dump | A row's trigger for replicas. |
| A migration under repeatable read had a snapshot from before a set-up | The key check had the old routing, or the old key, for good | `freshet.publish` raises a serialization failure. To raise it only when a function was replaced missed a table that was newly cached. |

A migration and a set-up can also be open at once, and then neither sees the other. Of four such histories, none went wrong by default, since the set-up happened to lock the table in time, or failed.
With `freshet.check_rows` off, a newly cached table kept the check of its old key, and gave tokens for another shard's keys. The set-up now locks each table, as a reader would, before it compiles.
`TestAKeyThatChangesDuringASetUpIsCheckedByTheNewRouting` has all four.

## Prepared statements

PgBouncer 1.18 has none, and a missing one would fail a commit. So the client prepares only where pgx's mode already does, and the backend's process id is the one given at login, which PgBouncer makes up.
It does so after a connection's eighth commit, where a failure undoes nothing. Behind a pooler, `Write` stays at the third line above.
At first a `DISCARD ALL` behind pgx's back cost one `ErrNotCommitted`. Now the batch tries both statements under a savepoint, before its `COMMIT`. If one is gone,
the batch is sent again without them, and that connection then does without. No cost of the savepoint was seen: 1.89, 1.92 and 1.78 before, and 1.82, 1.82 and 1.84 after.

## What is left

A profile of the backend under `quorum`, for `Write` with one number. A plain transaction took 413 µs while it ran, and this one 818.

| Part | µs |
| --- | --- |
| The quorum's check, a third of it to start two function scans | 79 |
| The key's check and encoding | 42 |
| The rest of `freshet.token` | 58 |
| The interlock's function | 27 |
| Outside PL/pgSQL, by subtraction: the held cursor, a second transaction, the token's statement and the trigger's firing | 200 |

Two bounds (`2449c73`), both unsound, show that no change to the client or to the interlock's function alone reaches 1.3. One number, three runs in turn:

| | `primary` | `quorum` |
| --- | --- | --- |
| `Write` | 1.89, 1.91, 1.79 | 2.20, 2.08, 2.07 |
| Only a prepared `COMMIT` and a prepared token, with nothing noted | 1.69, 1.53, 1.48 | 1.75, 1.81, 1.76 |
| The interlock, with no token | 1.18, 1.16, 1.16 | 1.20, 1.20, 1.14 |
| The same with a function that tests nothing | 1.08, 1.10, 1.08 | |

Among other writers, a plain `freshet.token` also polls until their commits are durable, as it did before. That was not measured.

## Pgx's private fields

`Session.Commit` still reads two. [write-owns-the-transaction.md](write-owns-the-transaction.md) has the reasons, and we found one more way only to drop it, unbuilt:
to call `tx.Commit` and then ask for the token. By then a pool has taken the connection back, and pgx has dropped the warning of a cancelled wait for a replica.
