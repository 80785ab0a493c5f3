# Tables with thousands of partitions

With 10,000 hash partitions and 50 misses a second, a quorum shard answered 4 a second, while PostgreSQL used 2.7 of its 3 cores. A direct `SELECT` took 50 ms on a new connection, and then 0.2 to 0.4 ms.

Four things grew with the partitions, or made that worse:

1. At its sixth run, PostgreSQL plans a prepared lookup for any key, to see whether that is cheaper. This opens and locks every partition. It outlasted the fill's 900 ms, the connection was dropped, and the next began again.
2. An absence was checked against every row of the table in `pg_inherits` and `pg_index`, and with a default partition so was every batch. The checks are needed: an `ATTACH` or a `REINDEX CONCURRENTLY` can hide a row from a lookup.
3. The statement with those checks listed all partitions' oids. Behind a pooler it was planned for every batch.
4. Nothing backed off.

## Options

| Option | Verdict |
| --- | --- |
| A longer timeout | Not built. The plan would still lock every partition, on each connection and after each invalidation. |
| **Plan each lookup for its key**, by `plan_cache_mode` for the transaction | Chosen above 16 partitions. Smaller tables keep their statements. |
| Pick the partition in Freshet, and name it in the query | Not built. Only this would spare a new connection its first lookup. It needs PostgreSQL's hash functions and collations, and a slip gives a false absence. |
| Find the partition that an absence searched in `pg_locks`, and check only that | Not built. Its cost grows with all the server's locks, and just such servers have many. |
| Compare `EXPLAIN` before and after the lookup | Unsound: a rebuilt index takes the old one's name. |
| **Repeat the checks only when a sign has changed** | Chosen. It is the probes' trick: a prepared statement that names every partition is parsed again when one is invalidated. A connection prepares it after its first absence. |

The sign has to take a lock that is new to its transaction, or the server does not look at its invalidations. Without that, the test of a rebuilt index fails. It has since become part of [every table's last statement](fill-cost.md).

Planning by key would have made tables that are partitioned by an enum slower, since the label was looked up by a subquery, which the planner cannot prune by. Such a key now has the enum's own type, if its column is cached.

## Figures

Milliseconds for one fill at a time, as the median of three alternate runs of the old and the new filler on the same server. `BenchmarkPartitions` has the same cases. PostgreSQL 18, with server and client on one core of a busy machine.
The range and list tables have a default partition. Runs of one case differed by a third, and some by a factor of two or more.

| | Range, before | after | List, before | after | Hash, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 10 partitions: a row | 0.20 | 0.19 | 0.24 | 0.16 | 0.24 | 0.23 |
| no row | 0.18 | 0.21 | 0.25 | 0.19 | 0.31 | 0.26 |
| a row, through PgBouncer | 0.73 | 0.97 | 0.96 | 0.86 | 1.0 | 1.2 |
| no row, through PgBouncer | 0.88 | 0.85 | 0.83 | 0.79 | 1.4 | 1.3 |
| a new connection's first | 12 | 15 | 15 | 14 | 15 | 17 |
| 10,000 partitions: a row | 6.8 | 0.33 | 12 | 0.30 | 13 | 0.38 |
| no row | 7.5 | 0.26 | 9.5 | 0.24 | 7.6 | 0.50 |
| a row, through PgBouncer | 9.3 | 3.6 | 11 | 5.5 | 13 | 1.6 |
| no row, through PgBouncer | 14 | 7.5 | 14 | 7.3 | 15 | 8.5 |
| a new connection's first | 101 | 80 | 88 | 74 | 86 | 81 |

At 10 partitions no difference stands out of the noise, though a pooled fill now makes ten more settings. The changes were not timed one by one. But a hashed table's rows gain only from planning by key, and absences through a pooler not from the sign.

A quorum shard of three members and two nodes, with 10,000 hash partitions, all on 3 cores. Before is one run, and after is two, of 7 s a step:

| Misses a second | Answered before | Refused after | PostgreSQL's cores, before; after |
| --- | --- | --- | --- |
| 50 | 4 a second | None (one run) | 2.7; 1.0 |
| 300 | 2 a second | None | 2.8; 2.0 to 2.2 |
| 1,000 | Not run | For 1.2 s in one of four steps | 2.1 to 2.3 |

## Backing off

A filler pauses a table on a member from the second failed batch in a row, for 50 ms, doubling to 2 s. It lets one key through after each pause. Connection attempts go the same way.
A lock and a key's own fault do not count. The keeper hears how far the cause reaches, and [sends those misses elsewhere](bugs/dead-poolers.md). Streams and scouts already backed off.

## The probes' fingerprint

A probe took a fingerprint every 5 s, for what its sign misses, such as a grant to a role. All that is known of that kind concerns whole tables. So a catalog now gets one every 5 s for each 100 relations,
and in the intervals between, the same query runs without the partitions. Under 200 relations nothing has changed. Spacing the fingerprints alone would have left a table refused for minutes after a grant.

With 3,000 partitions, in four runs on a crowded machine, a probe took 99 to 148 ms with the fingerprint and the seal, 1.9 to 2.9 ms with the tables alone, and 1.2 to 2.3 ms with neither. The run with 10,000 above was not repeated.

## What is left

- **Probes now cost more than fills.** At 300 misses a second, fills took 0.3 cores and WAL senders 1.8; at 5 a second, senders took 0.76. A probe's fingerprint, every 5 s, took 785 ms on average with six of them on those cores.
  Reads wait meanwhile, so p99 was mostly 650 to 820 ms, and that is the likely cause of the one refusal. Moving the probes' list of relations into a subquery took a statement like their sign, with 20,000 relations, from 0.40 to 0.12 ms. That came after the runs above.
  Probes have since come to [read only the partitions that changed](one-table.md#large-catalogs).
- A connection's first lookup costs about 60 ms more than with ten partitions, most of it PostgreSQL's reading of the bounds. Each connection then takes 50 to 90 MB of resident memory there, shared buffers included.
- Behind a pooler there is no session to remember in. A batch with an absence, and any batch of a table with a default partition, still reads a row for each partition.
