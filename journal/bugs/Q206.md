# Q206: Ranges of two types left a table without a bucket test

## Found by
An independent tester (a model), on real processes.

## How it showed
With integer bounds for one table and dates for another, the second took any row, or the set-up failed.

## Cause
`pg_input_is_valid` takes a PL/pgSQL variable for a constant, and keeps its first call's type.

## Fix
Each type has a call of its own.

## Cost
None is known.

## Test
`TestEachTableHasRangesOfItsOwnType`.
