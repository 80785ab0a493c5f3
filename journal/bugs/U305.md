# U305: A single table's restore is not reported (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
After `pg_dump -t trips` was restored with `--clean`, a session silently read the row from before its own write.

## Cause
Nodes know a restore by schema `freshet` being made anew. Without that, it looks like a migration that replaces the table.

## What was tried
Nothing yet.

## Test
`TestARestoreOfOneTableIsReported`, which is expected to fail.
