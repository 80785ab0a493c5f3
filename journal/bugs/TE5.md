# TE5: the set-up broke `pg_dump` by the database's owner

## Found by
An independent tester (a model). A second one found it too, as TJ9. Its script passes with the fix.

## How it showed
After a superuser's set-up, `pg_dump` failed on the sequence `freshet.flusher`.

## Cause
The fix of [N32](N32.md) added the sequence with no grant.

## Fix
Every role may read it, like the schema's tables and view.

## Cost
None.

## Test
`TestTheDatabasesOwnerCanReadAllThatTheSetUpMakes` checks every relation in the schema. Without the fix it named the sequence, and nothing else.
