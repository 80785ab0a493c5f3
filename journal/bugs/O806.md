# O806: After a dump was restored into PostgreSQL 18, updates of a table with a generated column failed (partly open)

## Found by
An independent tester (a model), on real processes.

## How it showed
On 17, a cached table had a stored generated column and `REPLICA IDENTITY FULL`. In its dump on 18, every update failed with "Replica identity must not contain unpublished generated columns".

## Cause
From 18 on, such a table's publications need `publish_generated_columns`. An older server has no such option, so its dump lacks it, and only the set-up added it.

## Fix
A restore's last step refreshes the materialized views. The refresh of `freshet.republished` sets the option where it is missing.

## Still open
`pg_dump --schema-only` and `pg_upgrade` refresh no view. Nothing else of Freshet's runs between their publication and the first update: the event triggers are made last, and PostgreSQL refuses the update before any trigger.
A trigger on each login could do it from 17 on, but every connection would pay for that.

## Cost
One more view, of one row.

## Test
`TestADumpOfAnOlderServerTakesUpdatesOfGeneratedColumns`. `TestASchemaOfAnOlderServerTakesUpdatesOfGeneratedColumns` is expected to fail.
