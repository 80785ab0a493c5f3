# V502: A schema's change of owner locked its cached tables

## Found by
An independent tester (a model).

## How it showed
`ALTER SCHEMA ... OWNER TO` blocked writes, or deadlocked with a writer.

## Cause
The fix of [owners-code](owners-code.md) took a rename's lock for every `ALTER SCHEMA`.

## Fix
The schemas' names are noted at the command's start, and only a changed one takes that lock.

## Cost
A change of owner still waits for other DDL on those tables.

## Test
`TestASchemasOwnerAndGrantsChangeBesideOtherWork` failed before.
