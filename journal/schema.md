# Watching the schema, and reading a row

Figures are from PostgreSQL 18 on loopback, on a 32-core Xeon shared with other work.

## The fingerprint

**Problem.** Many schema changes alter rows with no event in the stream, so every probe must check the
catalogs, hundreds of times a second. Whatever it misses is a stale row.

**Choice.** One query lists *facts*: the tables, partitions, columns, types and publication rows. The probe
folds their hashes together, and `Load` reads the same rows as JSON. The two cannot disagree about what
matters, and a schema comes with its fingerprint from one snapshot.

A second design would prepare a shorter query for schemas without partitions or user-defined types, and
prepare again when they appear. Cutting those parts out of the query showed what it could gain. Server CPU
for one plain table, median of five alternating rounds of 1,000:

| Query | CPU |
| --- | --- |
| A prepared constant | 30 µs |
| All facts | 160 µs |
| Without types | 130 µs |
| Without types and partitions | 123 µs |
| All facts, with `enable_seqscan = off` (chosen) | 143 µs |

About 37 µs did not pay for a probe that depends on the last schema, so that was not built.

**Wrong guess.** The planner was expected to use the catalogs' indexes unasked. It scanned `pg_constraint`
and `pg_inherits`, and a table with 100 partitions took 1.7 ms. With sequential scans off it takes 0.74 ms
(separate runs of `go test -bench . ./internal/postgres/catalog`).

**What is hashed.** At first `pg_class` and `pg_attribute` were hashed by content, so that a `GRANT` would not empty the shard.
That hid DDL which was undone. Now every row's `xmin` counts, and each table's version says what a change costs: see
[plain-transactions](plain-transactions.md).

## The sign

**Problem.** The fingerprint's cost grows with the catalog. With 1,000 partitions, probes took a whole core of each member.

**Choice.** A probe runs a prepared statement that names the tables and selects `'now'`, which is fixed when it is parsed. PostgreSQL parses it again
once one of them has been invalidated. Enum labels, composite fields, pending detaches and the publication are read directly, since their changes take no lock
against writers. The fingerprint is taken when that sign changes, and every 5 s. An event trigger was the other option, but it needs a superuser and misses `TRUNCATE` and its kin.

A replica's probe with its round trip, in three alternating runs on a crowded machine (`go test -bench LargeCatalogs ./internal/postgres/probe`):

| Catalog | Fingerprint, µs | Sign, µs |
| --- | --- | --- |
| One table | 249, 325, 282 | 143, 369, 161 |
| 100 tables | 3,047, 5,412, 3,921 | 185, 329, 202 |
| 1,000 partitions | 12,916, 32,336, 14,442 | 521, 435, 388 |

With 50 strict reads a second on each of four shards, and hardly a write, probes took 7.9 to 8.0 s of PostgreSQL's CPU time, against 14.0 to 15.0 s (three runs each, side by side).
Each such read still costs a probe of every member, which is far more than reading the row.

**The primary.** It shows a commit a moment before it sends the invalidations, so we first meant to keep the fingerprint there. But one of the two streams is on the
primary, and so are all of a lone server's probes. The only harm is to a commit that has both DDL and rows, whose rows could pass for plain. The stream gives a
commit record's length, and one with DDL has at least 98 bytes where an ordinary one has 46. So on a primary, a commit of over 96 bytes only invalidates. That also
catches transactions with more than about ten subtransactions, at one fill a row. Without the rule the simulator fails at its first seed.

## The publication

It has no column lists, although they would keep private columns off the wire. With one, setting
`REPLICA IDENTITY FULL` makes the application's updates fail, and the set-up must not be able to cause that.

## Fills

A batch is a pipeline with one prepared statement for each key, between the two that read positions. So each
key has its own permit, and one plan serves every batch size. Behind a transaction pooler nothing can be
prepared or set for the session, so each batch makes its settings and is planned anew. Doing that everywhere
would be simpler; the filler instead tells the two cases apart by the process id in the server's greeting.

Time for each fill of a 400-byte row, median of three (`go test -bench . ./internal/postgres/fill`). The
second column includes PgBouncer's own hop.

| Leases waiting | Direct | Through PgBouncer |
| --- | --- | --- |
| 1 | 112 µs | 378 µs |
| 32 | 15 µs | 73 µs |
