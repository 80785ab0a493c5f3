# One table must not stop its shard

**Problem.** Four kinds of trouble with one table had a whole shard refused. Each was shown by a test before it was fixed.

| Trouble | Cause | Now |
| --- | --- | --- |
| [A default that cannot be printed](bugs/unprintable-default.md) | One query read all tables' facts | The value counts as unknown |
| [Any change among thousands of partitions](bugs/TZ5.md), even [an `ANALYZE`](bugs/slow-fingerprint.md) | A probe walked them all, up to five times | It reads those that changed |
| [A run of DDL while no replica is streamed](bugs/TU1.md) | The primary's stream waited for a replica with the same catalog | The keeper borrows the replica's |
| A table is added while a member is down | The seal was one number | Each table has its own |

## Large catalogs

| Option | Verdict |
| --- | --- |
| Set a restless table aside, with a problem | Not built. An `ANALYZE` would drop its entries, and members would show different fingerprints at one position. |
| Load on a second connection, while the first goes on proving | Not built. It takes another WAL sender or a backend, and the stream could still not be validated without a horizon for each table. |
| **A sign for every 32 partitions, asked only when the catalog's sign has changed** | Chosen, from 200 relations on. The fingerprint is an XOR of rows, so it comes out the same. Keepers and nodes did not change. |

Milliseconds for the probe that follows a change among 3,000 partitions (`BenchmarkChangesAmongManyPartitions`). Each column is one run of ten, at a load of over 100 on 32 cores, so only large differences count.

| Change | Before | With the groups | And with one reading a probe, no needless aiming and cheaper marks |
| --- | --- | --- | --- |
| None | 3.4 | 5.1 | 2.4 |
| `ANALYZE` of one | 160 | 117 | 86 |
| `TRUNCATE` of one | 662 | 231 | 90 |
| A new one | 670 | 305 | 113 |

We had guessed at 15 ms. What is left still grows with the partitions. In a trace of the middle column, listing their links and reading two groups took about 20 ms, parsing the sign again 7, and preparing it 8 to 10. Building the catalog in Go comes on top.

A lone node read a small table for 5 s beside each of three runs of DDL, 1 ms apart: grants on a third table, `ANALYZE` and `TRUNCATE` of partitions, and new partitions.
Before, 6 of 14 misses and 9 of 14 strict reads were refused. After, none of 45 each was, though a round of three reads still took 0.2 to 0.6 s.

Two traps, both found by reasoning:

- A commit shows before its invalidations are sent. So a reading could join a new column to partitions that know no value for it. Partitions are therefore reused only under the same columns, types and publication.
- A right to a partition's schema was a fact, and changes with no invalidation. Only the table's own is needed, so the others' were dropped.

**Left:** DDL that invalidates every partition, such as `ADD COLUMN`, is followed by a whole reading, as is an overflow of the server's queue of invalidations.

## Borrowed facts

A replica's catalog holds for the log up to where it had replayed, whichever server streams that log. So a keeper whose stream from the primary has had no proof for 0.3 s takes its facts from the replicas, and validates as far as one showed them.
The primary speaks for the facts again once it shows the same ones, or a look at its locks finds no DDL. Before that it may hide a change that it has flushed, and would take the facts backwards.

A horizon for each table was considered and not built: it would change every rule of a read.

The simulator's first two scenarios for this passed even with the replica's position left out, since a run of DDL on its one table leaves no entry to be wrong.
The one that was kept has the replicas show one change early and the next late, and catches that in 1 of 200 seeds. Only a scripted test catches facts that go backwards.

## A seal for each table

The record keeps each table's seal. A member that has yet to show a change of some is listed as `behind`, and those tables as `lacking`. If it falls silent, the record goes on speaking for it, and those tables are refused until it has caught up or is marked out.

The list is in the record, and not worked out by each keeper, because a node may serve a table by one keeper's facts and another's proofs. It has oids, since their files may differ.
Refusing a table until every member had been seen with it was simpler, but a replica that only replays late would then have cost a table that is served today.

The test on real servers failed once in about seven runs: the new table stayed served. A fill or a copy that arrived after the table's entries were dropped was stored, since the fingerprint had not changed.
Nodes now take no entry of a table that has a problem.

Repeated runs then found the shard still refused in about one of four. The first version needed the member to be silent already, and the whole seal never to be zero, as it is between two of the set-up's transactions.
It still has no proofs during that time, which is long only if the set-up waits for the new table's writers.

The simulator has one table, so only scripted tests and one on real servers cover this.

## A doubt outlasts its keeper

A node took its doubts from its present keepers alone. If the only one with the new record was replaced, the table was served again under that keeper's last proof, which says nothing of it.
This was found by reading, and `TestARowThatArrivesAfterItsTableWasWithheldIsNotServed` then got a row, from scripted reports. A table now stays withheld for 2 s after the last report that withheld it.
So its reads also come back 2 s later once the member has caught up. To keep the doubt only of a keeper that leaves would miss one that starts again on the same node.
