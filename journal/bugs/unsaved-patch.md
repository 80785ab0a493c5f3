# unsaved-patch: a lone node saved no row that awaited a new column (open)

## Found by
An independent tester (a model).

## How it showed
After `ADD COLUMN` and a restart, a lone node with a `data_dir` refilled every row that nobody had read between the two.

## Cause
Such a row counts as dropped until its first read, when `Shard.Patch` adds the column. `Cache.ScanSaved` visits only rows that count.

## Fix
None yet. The save should write each such row with its new columns. `Saving.Pick` must then find it true at the landmark, which needs a landmark after the migration: see [W806](W806.md).

## Test
`TestALoneNodeKeepsARowThatAwaitsAColumnOverARestart` is expected to fail.
