# Q207: A long migration took quadratic time

## Found by
An independent tester (a model), on real processes.

## How it showed
800 `ALTER`s of uncached tables in one query held their locks for 34 s.

## Cause
Each command matched the whole query, and looked up every table in it.

## Fix
The query is split once, and only if it names a cached table. The tester's migration then took 0.3 s. The first fix gave up counting at a `CREATE EXTENSION`, which a tester found (V304). An extension's own commands are now told apart.

A `ROLLBACK` or `RESET ALL` in the query undid the count, which was in a setting. After the first, each command made way for every statement on a cached table, and so had its rows read again. Such a query now counts in a sequence's `currval`. That was at first unlogged, which failed the dump of a promoted shard on PostgreSQL 16.

## Cost
A rollback to before the query's first command has it split again.

## Test
`TestALongMigrationsTextIsReadOnce`.
