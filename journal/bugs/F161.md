# F161: `keep_reads` says that a concurrent drop is undone, and leaves the index dead (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
Under `freshet.keep_reads`, `DROP INDEX CONCURRENTLY` of a look-up's unique index failed with "this change is undone". The look-up then got `ERR`, and the table took a second row with the same value.

## Cause
`freshet.reads_stop` raises from an event trigger at the command's end. By then PostgreSQL has committed the steps that make the index invalid and dead, and only the last is rolled back. Only a replica identity's index is judged before the command, by `freshet.keep_identity`.

## Fix
None yet. Under `keep_reads`, `keep_identity` should also ask whether each look-up would have an index without this one, by the test of `freshet.warn_of_lookup`. And at the end of a command that has committed some of its work, `reads_stop` must not say that it is undone.

## Test
`TestKeepReadsKeepsTheUniqueIndexOfAConcurrentDrop` is expected to fail.
