# A set-up that cannot hurt the store

The set-up script publishes the cached tables, and makes a few tables of its own. Both could harm an application that never reads the cache.

## Updates that fail

PostgreSQL rejects `UPDATE` and `DELETE` on a published table whose replica identity is missing or unpublished. The script checked that when it ran.
But a later migration could bring it about: on 18, `REPLICA IDENTITY FULL` and then a generated column were enough.

| Option | Verdict |
| --- | --- |
| Publish generated columns | Done, on 18. It covers stored columns only, and not a dropped primary key. |
| An event trigger that refuses such a migration | The cache would then block the application's schema. |
| **An event trigger that takes the table out of the publication** | Chosen. Writes go on, and the cache refuses the table with the fix. |

The same trigger publishes a table that takes a cached table's name. A migration that swaps a copy in by rename used to need a superuser afterwards.
It acts only on the tables that a statement touched, whose locks that statement holds already, and at first turned any error of its own into a warning. [That was a mistake](migrations.md).

Partitions are published one by one, so a partition that is listed with a row filter hides writes, and leaves no trace once it is removed. The trigger undoes such
a listing in the same transaction. `TestABriefRowFilterOnAPartitionHidesNoWrite` served a stale row without that.

A superuser can turn event triggers off for a session, and the filter then hides writes again. `pg_surgery` removes rows with no trace either. These were tried on PostgreSQL 18:

| Option | With such a filter | With `heap_force_kill` |
| --- | --- | --- |
| The stream | Sent nothing, not even an empty transaction | Sent nothing |
| A row trigger that looks for a filter | Saw its own transaction's. Missed another session's under repeatable read, while the stream lost all 20 updates. | Did not fire |
| A second publication of the same tables | Sent all 20, since filters are joined by OR | Sent nothing |

That second publication was not built. Whoever turns off the trigger can alter both, and each set-up, removal and probe would have two to look after. `freshet drop` ends the effect of both cases. [brief-filter](bugs/brief-filter.md) has later attempts at the first.

A role that may not create event triggers gets the same logic as a function, `freshet.publish()`, to call at the end of a migration.

## Subscribers that stop

A publication `FOR ALL TABLES` carries the script's own tables, and a subscriber stops for good at a table that it lacks.

| Option | Verdict, by reasoning |
| --- | --- |
| Unlogged tables | Replicas do not have them, and fills read ownership there. |
| Fill the tables unlogged, then `SET LOGGED` | Hides the first rows. The first move would stop the subscriber. |
| Materialized views, which are never published | A dump and restore would lose their rows. |
| Keep the records in comments or function bodies | Every fill joins ownership in the row's snapshot, by an index. |
| **Refuse until the operator says that the subscribers have the tables** | Chosen. `freshet setup --subscriber` prints them. |

It asks only when it is about to make tables. A subscription that is made later checks for itself that it has them all.
