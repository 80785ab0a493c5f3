# TO3: the event trigger made `pg_restore` of a schema fail

## Found by
An independent tester (a model).

## How it showed
`pg_restore --clean --single-transaction -n public` failed with "already member of publication", and restored nothing. So would a migration that makes a cached table anew and publishes it.

## Cause
The trigger publishes a cached table as soon as it has its primary key, and `ALTER PUBLICATION ... ADD TABLE` has no `IF NOT EXISTS`.

## Fix
A second trigger takes a cached table out just before a command that adds it. PL/pgSQL cannot see a command's arguments before it runs, so it goes by the query's text, and the first trigger puts back what the command did not.
A query with several such commands is [TP4](TP4.md). A command that is built inside a function is not seen, and fails as before.

Publishing only at commit was rejected: it would help only a restore that is one transaction.

## Cost
Adding a table that is already published now succeeds, and drops that table's entries.

## Test
`TestAMigrationMayPublishATableThatTheTriggerHasPublished`, which failed before.
