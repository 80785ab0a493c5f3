# F160: `keep_reads` lets a list's index go (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
Under `freshet.keep_reads`, the index of the manual's list `last_trips` was dropped with no warning. Every read of the list then got `ERR`.

## Cause
`freshet.warn_of_lookup` takes any valid index that has the `by` columns, whatever its order or `WHERE`. The replica identity's index, which such a list needs too, passes that test. The nodes ask for one that spares a fill any scan or sort.

## Fix
None yet. See [F162](F162.md), which has the same root.

## Test
`TestKeepReadsKeepsTheIndexOfAList` is expected to fail.
