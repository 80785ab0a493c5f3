# V503: A grant on a schema passed for its rename

## Found by
An independent tester (a model).

## How it showed
A transaction with `GRANT ... ON SCHEMA` and DDL was refused at serializable, and deadlocked with a concurrent index at read committed.

## Cause
The fix of [owners-code](owners-code.md) went by whether the transaction had written the schema's row.

## Fix
It goes by the command's tag.

## Cost
None.

## Test
The second half of `TestASchemasOwnerAndGrantsChangeBesideOtherWork`. The tester's script failed before, and passes now.
