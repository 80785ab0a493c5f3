# confirm-savepoint: `freshet.confirm()` did nothing under a savepoint

## Found by
An independent tester (a model), who was asked to break the fix of [N36](N36.md).

## How it showed
With psql's `ON_ERROR_ROLLBACK`, the remedy that `freshet status` prints succeeded, and reads stayed refused. This is the first half of the tester's TR5.

## Cause
A confirmation counts only if its row's `xmin` is the id that it records. That was the outer transaction's, and `xmin` the savepoint's.

## Fix
The row records its own `xmin`.

## Cost
None.

## Test
`TestAConfirmationCountsUnderASavepoint`, which failed before.
