# The interlock's SQL

## Problem

[The interlock](interlock.md) has the store refuse the writes that the cache is not watching. That puts our code in every write of someone else's database, where
a slow test, a long lock or a wrong refusal is worse than any fault of a cache. Two prototypes, one for each condition, cost 16 and 17 µs a write, and had the traps below.

## The test in a write

One row trigger for each kind of write, whose `WHEN` calls one generated PL/pgSQL function. The admitted value and the bit string of open buckets are `IMMUTABLE` functions, so
the planner makes them constants, and to replace one invalidates the plans. A move thus replaces two small functions, and touches no trigger.

PostgreSQL 18.6, three cores of a busy 32-core machine, `fsync` and `synchronous_commit` off, 50,000 rows of 600 bytes, 400 buckets. One `pgbench` client ran a prepared
`UPDATE ... WHERE id = :id` on nine tables, picked at random for each transaction. Medians of seven rounds of 90,000, with the least and the most. The bulk figure is one update of every row.

| Variant | One row, µs added to 76 | Bulk, µs added to 2.9 |
| --- | --- | --- |
| First condition only | 6.1 (3.9 to 6.3) | 1.0 |
| **Both, modulo** | 9.2 (5.7 to 11.1) | 1.2 |
| **Both, `crc32`** | 9.8 (8.0 to 12.5) | 1.4 |
| Both, `postgres` | 13.8 (9.3 to 16.7) | 1.5 |
| Both, `murmur3` | 26.7 (22.5 to 31.1) | 3.5 |
| Both, `xxhash64` | 46.4 (35.4 to 51.8) | 8.0 |
| Modulo, the whole test written out in `WHEN` | 46.4 (35.1 to 49.6) | 0.7 |
| Modulo, no `WHEN`, the test in the trigger's function | 9.2 (5.6 to 11.2) | 2.6 |

- A `WHEN` is parsed and planned again for each statement, so it must be tiny. With no function call at all it was five times as dear.
- With no `WHEN`, PostgreSQL would let the routing column be retyped. But it queues an event in memory for every row of a statement, and a renamed column would fail every write
  where there is no event trigger. So the `WHEN` stayed, and an event trigger lifts the triggers for a retyping.
- The first measurement ran each table by itself in turn. Its noise (-21 to +45 µs) was larger than the effect.
- A mover's row takes the slow path: 100,000 were inserted in 0.6 to 0.8 s.

The two losing variants were triggers of three lines in the benchmark, and were never in the set-up.

## No new table or column

A subscriber of `FOR ALL TABLES` stops at a table or column that it lacks, and a new column needs a lock that any dump holds off. So closed buckets and settings are
generated functions, and a table's scan leaves its mark in `freshet.shard.prefixes`.

## Dumps and upgrades

- A schema-only dump leaves the sequence unset, which turns both conditions off. That covers test suites, new shards, logical subscribers and the load of a data-only dump.
- `pg_upgrade` leaves timeline 2 in the sequence on timeline 1, so the next promotion found it open. The value now includes the system identifier and a function's oid.
  The oid alone was the first try, but two restores of one schema can give the same one.
- Timeline 1 admits itself. It was never promoted, and a dump from timeline 1 was open anyway. So no restore into a new cluster fails a write.

## The disk's mark

Under Patroni a crash raises the timeline, so after a power cut the database would wait for the cache. An admission now writes a file in `pg_stat_tmp`, and a server admits itself if it began every later timeline itself.
The file alone is not enough: A hands over to B, follows it while nothing is written, and is promoted with its mark intact. History files do not say who wrote them, so the signs are indirect.

| Sign that a timeline began here | Result |
| --- | --- |
| No log was received in this run | Necessary, but a restart forgets it |
| The history file has no archive status, which a received one always gets | **Wrong by itself.** It passed on plain servers. Under Patroni 3.0.2, "switch over, switch back, crash" took a write: Patroni empties `archive_status` before crash recovery. It now counts only while an empty file of ours is still there. |
| The timeline before ends in a `.partial` file | Kept. Only with `archive_mode` on. |
| The history file is newer than the server's start | Kept. Only for the present timeline. |
| `recovery_end_command`, a slot, an unlogged table, a login trigger | Not tried. Patroni owns the first and drops the second, recovery empties the third, and the last would run at every login. |

Three members under Patroni, with no node:

| History | `archive_mode` off | On |
| --- | --- | --- |
| The primary crashes | Writes | Writes |
| It crashes twice, with no write between | **Held** | Writes |
| All servers and Patronis are killed, and the primary's starts first | Writes | Writes |
| A switchover, and one back | Held, held | Held, held |
| A crash after those | Held | Held |
| A crash after an admission by hand | Writes | Writes |

For two crashes with no archive there is one more sign: Patroni's single-user recovery leaves a `.ready` file on the timeline that crashed. It was not used. A standby that is about
to be rewound leaves the same file on another server's timeline, and a wrong admission is worse than an idle database's wait for a node.

A second look found no sound way for the mark to cover more. Each restart that still waits leaves what SQL can read just as a promotion does that must wait:

| Restart | Its double |
| --- | --- |
| After a `chown` | A `cp -a` of the stopped primary to a machine of the same name, or back into its place. Only the inode differs, and `pg_stat_file` has none. |
| Under a new host name | A snapshot of the disk on another host |
| Two crashes with no write | A switchover, one back, and a crash |
| With a set-up by a non-superuser | Any promotion of a standby that has just been restarted. To let a superuser own just the mark's functions would run the other owner's code as a superuser. |

So the callback covers those. It now first records a self-admission, which needs no etcd, so that a second crash finds the mark current.
`power_cut_test.go` kills three members and their Patronis (3.0.2) with no node running: twice with the nodes' etcd down, after a `chown`, and under a non-superuser's set-up.

## A second primary on the same timeline

The first idea was to hold a server that has the admitted timeline and no mark. SQL cannot sync a file, and a `chown` voids the mark, so plain restarts would sometimes wait. The hole was left open for that.
The way out was to go by what a copy *has*, and to keep the comparison in the log: the admitted value now stands for these too, so a write's test is the same one comparison.

| Sign | Tells apart | Verdict |
| --- | --- | --- |
| A hash of `backup_label.old` | Whatever came from another base backup or a rewind | Kept. PostgreSQL renames it durably, and never writes it again. |
| Host name and port | Snapshots, and two restores of one backup | Kept where the shard has replicas. A lone server in a container has a new name at each start, and no member that could be silent. |
| The data directory's path | Nothing more, since two servers of one host have two ports | Left out. A start through a symbolic link would wait. |

Keepers needed no change: they already knew a closed primary with the record's history, from two promotions at one position.
"Timeline 1 admits itself" had to narrow to a cluster that is new. And "the history file is newer than the start" went by whole seconds, so a former primary that
received the file and was restarted within that second would have passed for its author. [same-timeline](bugs/same-timeline.md) has what is left.

## The set-up's locks

`CREATE TRIGGER` queues behind any open writer, and all other writers behind it. So each table has a transaction of its own, which first takes a lock that only autovacuum minds,
waits for the present writers without queueing, and then tries for 0.1 s. Migrating format 3 with 2 million rows, under four writers:

| Table | Set-up | Failed writes | Slowest write |
| --- | --- | --- | --- |
| 1 partition | 0.6 s | 0 of 80,201 | 48 ms |
| 1,000 partitions | 2.4 s | 0 of 54,756 | 516 ms |

With 1,000 partitions, to add one more took 71 ms where it took 15, and `freshet.seal()` took 23 ms. These are single runs.

## The event trigger

It ran its whole query for a temporary table, which made a create and drop take 14 ms with 50 cached tables. It now returns first: 0.29 ms, against 0.22 with no set-up.

One hole stays. With `event_triggers = off`, a superuser can list a partition with a row filter, write, and take it out again in one transaction. The stream has none of those writes,
and the catalog ends as it began, so a node sees the same as if nothing had happened. Two ways out were weighed and not built: a look at the publication in every write, which is a catalog query for each statement, and
a second publication of the same tables, which the same superuser can alter too. It is an assumption.

## A DBA's trial

A tester (a model) that had not written it tried the manual on PostgreSQL 16, 17 and 18, under Patroni and through PgBouncer. Each finding has a test in `migration_test.go`.

| Seen | Cause | Change |
| --- | --- | --- |
| A release returned while a migration had an uncommitted write in the bucket | It had attached an empty partition and written to that, so it held no writer's lock that a drain knew of | Every migration that adds triggers locks `freshet.ownership` |
| A released bucket took writes | A set-up split 2 buckets into 8 and stopped after its first transaction. The triggers still divided by 2. | That transaction compiles the tests too |
| The same, on a subscriber from a full dump | A subscription fires no statement's trigger, so the buckets were never compiled again | Such a database becomes dormant. To compile for each row would be quadratic, and would stop the subscription at the clean-up. |
| On 18, a role with no right to `freshet.admitted` was not held | `pg_sequence_last_value` gives NULL there, where 16 fails | The tests look at the writer's rights first |
| After `pg_dump --no-privileges`, an application's writes failed with no remedy | The tests run with the writer's rights | They leave such a row to the trigger's own function. `SECURITY DEFINER` was not tried: with `anyelement`, it would run a caller's casts as the owner. |
| Each removal under 400 transactions a second cost 3 to 5 of them by deadlock | `DROP SCHEMA` locks all tables and the sequence at once | `CALL freshet.drop_triggers()` comes first |
| Retyping `archive.trips` locked `public.trips` until its commit | The triggers were lifted by the bare name | The name is looked up in the session's `search_path` |
| After a power cut under Patroni, one of two databases took no writes | The disk's mark was one file for the server | One for each database |
| With `standard_conforming_strings = off`, the set-up failed, and a retyped table lost its triggers | Backslashes in literals | Removed |

With the look at rights, both conditions add 7 to 9 µs to a prepared one-row update of 27 to 30 µs under `modulo` or `crc32`, and 8 to 11 µs to a simple one. The look itself is about 1 µs of that.
These are five rounds each on one core, with the tables mixed in one `pgbench`. Alternating whole runs of 2 s was useless on a busy machine: the plain update went from 50 to 117 µs.

## The triggers' costs and details

These add to [the manual](../docs/interlock.md#what-is-installed).

- Each cached table and partition gets the triggers `freshet_insert`, `freshet_update`, `freshet_delete` and `freshet_truncate`, which also fire under `session_replication_role = replica`. Leave their comments, which record the table's name and that its rows were read.
- Each primary key that has no comment gets one, by which Freshet knows a table that has come back from a dump. If no event trigger saw that restore, the table is refused until you run `SELECT freshet.publish()`.
- To add the triggers, the set-up asks for the table's lock for 0.1 s at a time, and holds it briefly: about 0.5 s for 1,000 partitions.
- On a shard that has closed or released a bucket, a table that is renamed, detached or given another key gets the trigger `freshet_moved_OID`, which goes on refusing writes to those buckets.
  It slows writes, so drop it from a table that is no longer sharded, such as an archive.
- With no event triggers and several shards, each partition has `freshet_latch_OID`, which does the same from the moment that it is detached.
- Keep jobs that raise or reset sequences out of schema `freshet`. Reads go on after one, but earlier tokens get `LOST`, and a reset needs a new set-up. Rows in Freshet's tables that make no sense need a new set-up too.
- A trigger blocks a change of the routing column if there are no event triggers, or the `ALTER TABLE` is in a `LANGUAGE sql` function.
- A migration leaves rows unread if the table has over 256 MB, the migration is above read committed, or `freshet.check_rows` is `off`.
- Freshet turns your own event triggers off around its commands, unless the set-up's role may not, or on PostgreSQL 16 the trigger is enabled always.
- `freshet.publish()` holds up the writers of the tables that it reads. It can lock every cached table, so two calls would deadlock.
- In a database made by `pg_dump --schema-only` after buckets have moved, the set-up first has you copy their list.

These are microseconds added on PostgreSQL 18, to an update that takes 76 µs, or 2.9 µs a row in bulk.

| | One shard | `modulo` | `crc32` | `postgres` | `murmur3` | `xxhash64` |
| --- | --- | --- | --- | --- | --- | --- |
| One row | 6 | 9 | 10 | 14 | 27 | 46 |
| In bulk | 1.0 | 1.2 | 1.4 | 1.5 | 3.5 | 8.0 |

`crc32` costs more before PostgreSQL 18. A connection's first write takes about 3 ms more, and its first token about 6 ms.

## Rights in rare cases

These add to [the manual](../docs/security.md#roles-in-postgresql).

- The set-up also revokes rights that came from default privileges, and drops others' triggers and foreign keys on its tables. `freshet doctor` reports a right that is granted later.
- `freshet.owners_trusted` also takes back Freshet's objects that were given to another role, which `freshet doctor` reports.
- The set-up's role reads a table only with its owner's rights, also in a migration or a move, since a query runs the owner's index conditions and casts. In a read-only transaction it reads as nodes do, after [their check](../docs/security.md#code-in-cached-tables). If the role may not `SET ROLE` to the owner, the read also holds up `VACUUM` and migrations.
- PostgreSQL lets any role hold a writer's lock on any table, with `PREPARE`. As that holds up DDL, so it can a move's `drain`, `release` or `take`, whose errors name the process to end. It can also [fail a set-up](../docs/known-issues.md). It stops no read, write or `reopen`.
- The rule on code covers the functions, operators and domains of a table and of its ancestors, and a mover's reads as well as misses. Defaults, checks, triggers and generated columns may use any code.
- Only the event triggers keep an owner from adding such code between a read's check and its plan. That is why, without them, the table's owner must be trusted too.
- If a table of any other owner uses code that belongs to the nodes' role, its migrations commit one at a time, and wait for a mover's reads.
- Above read committed, the triggers cannot see what others have just added. So if any transaction has committed meanwhile, they refuse one that attaches another role's existing table, gives it a cached name, schema or owner, or makes an implicit cast from such a role's type. Run that at read committed.
