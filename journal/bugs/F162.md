# F162: `keep_reads` has only some of the nodes' rules (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
Under `freshet.keep_reads`, these passed with no warning, and reads then got `ERR`: `DROP NOT NULL` on a list's `order` column, its change to `numeric`, a rename of an enum's label in a `where`, a rename of the table, and `ENABLE ROW LEVEL SECURITY`. The tester saw the same of `SET SCHEMA`, `DROP TABLE`, `REVOKE`, a `regclass` column and an inheriting child.

## Cause
`freshet.warn_of_columns` and `freshet.warn_of_lookup` are a partial second copy of the rules in `internal/postgres/catalog`. They run only for a table that still has its name, and the set-up is not told a look-up's order or its `where` values.

## Fix
None yet. To add each missing rule would leave two copies that drift again. One SQL function should say why a table cannot be served, for both the nodes and the event trigger. Under `keep_reads` it would judge every cached table at the commit, so that a migration may rename a new table into place.

## Test
`TestKeepReadsFailsWhateverElseTheNodesWouldRefuse` is expected to fail. It holds the first five migrations against the nodes' own verdict.
