# unread-rewrite: Two migrations change rows' buckets unchecked

## Found by
A model, by reading the set-up's SQL. The test then showed it.

## How it showed
After `SET EXPRESSION` and `DROP EXPRESSION` on a generated routing column, or `ALTER ... TYPE ... USING` with `freshet.mover` on, a row was in another shard's bucket while `freshet.confined` stayed true. Nodes rely on that to report a row as absent. The test runs no node.

## Cause
`SET EXPRESSION` rewrites rows and leaves the triggers, so `freshet.guard` finds nothing untested. For a mover, `freshet.refuse_strays` reads nothing, since a move's copies look like strays.

## Why it is open
No fix was tried. The first needs rewrites to be noticed. For the second, to mark the table as unread would refuse reads whenever a mover attaches its copies.

## Test
`TestAMigrationThatChangesRowsBucketsHasThemRead`, which is expected to fail.
