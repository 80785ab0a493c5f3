# missing-chunk: `VACUUM FULL` failed with "missing chunk" beside a paused node (PostgreSQL's own)

## Found by
A tester (a model), as a lead with no script.

## What was tried
All on PostgreSQL 18.6.

| History | Result |
| --- | --- |
| Three runs of 100 s: a node is paused again and again, beside updates of large values, `ANALYZE`, and about 150 `VACUUM FULL`s of tables, catalogs or the database | No error |
| A large value is replaced, only its TOAST table is vacuumed, and `VACUUM FULL` follows. No node, a running one, or a paused one. | No error |
| The same while another database has an open write transaction, with no node or a paused one | The error, for `pg_statistic` and for a cached table |

## Cause
That last history is PostgreSQL's bug 19519: the rewrite keeps a dead row whose large value a vacuum has removed. The command fails, and the table keeps its rows.
Nodes take no transaction id, so they cannot play that transaction's part. Whether the tester met this very history is not known.

## Fix
None is needed in Freshet.
