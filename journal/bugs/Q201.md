# Q201: A migration sent as one query dropped the row triggers

## Found by
An independent tester (a model), on real processes.

## How it showed
A retyping, or merely its text, was followed by an `ALTER TABLE IF EXISTS` of no table. The shard then took other shards' rows, and its reads failed.

## Cause
Each `ALTER TABLE` lifted the triggers that the whole query's text named. The end of a command that had touched nothing returned before it put them back.

## Fix
A command's end always looks at what its start lifted, and a nested command has a note of its own. The hint is now the one statement that runs, without comments and strings. It also covers names outside ASCII, and statements that PL/pgSQL builds. See [migrations](../migrations.md).

## Cost
A retyping inside a `LANGUAGE sql` function has no hint, even if the same query made the function. PostgreSQL refuses it.

## Test
`TestARoutingColumnIsRetypedHoweverTheCommandIsSent` and `TestRandomMigrations`.
