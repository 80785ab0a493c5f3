# renamed-identity: An owner's DDL could commit while the event triggers were silent

## Found by
A model, by reading. A test on a real server then showed it.

## How it showed
While Freshet gave a new partition its replica identity, the owner renamed a partial index to the chosen one's name. Its condition swapped in a table whose index had the owner's code, and the migration committed.

## Cause
Freshet's own `ALTER TABLE` runs as the owner, with the event triggers silent. PostgreSQL evaluates a partial index's condition there, and accepts the index if that folds to true.

## Fix
The migration fails if the identity has a condition, which undoes whatever the code did. With an expression, PostgreSQL fails it. All other code that runs as the owner was already rolled back.
The first try at a test only made a table, and the usual check caught the partial index. The code had to take the cached name from that table too.

## Cost
None.

## Test
`TestAnIndexThatTakesTheNameOfAPartitionsIdentityCommitsNoCode` failed before.
