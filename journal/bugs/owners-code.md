# owners-code: A table's owner can run code as the nodes' role or a mover

## Found by
A model, by reading the set-up's SQL. The test then showed it.

## How it showed
A function in an index's condition ran as the nodes' role in a read by key, and as a mover in `freshet.contents`. The test takes those roles itself, and runs no node.

## Cause
PostgreSQL evaluates the condition as whoever plans the query. The fix of [F136](F136.md) covers only the set-up's role.

## Why it is open
No fix was tried. That one needs the owner's rights and a transaction that may write, which a node on a replica lacks.

## Test
`TestAnOwnersCodeRunsAsNeitherANodeNorAMover`, which is expected to fail.
