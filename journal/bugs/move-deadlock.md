# move-deadlock: a move deadlocked with a migration of two tables

## Found by
`TestLookupsAndSnapshotsStayRightThroughFailoverBulkAndMove`, on a machine that [stalled](CI-late-generator.md). Its move then overlapped its `add_column`.

## How it showed
The move failed with `deadlock detected`. PostgreSQL could as well have ended the migration. No row was wrong.

## Cause
`freshet.release` and `freshet.take` lock the cached tables before they read them, in the order of their names.

1. A migration alters `trips`.
2. The move locks `stops`, and waits for `trips`.
3. The migration alters `stops`.

We staged this. The server's log of the first failure was not kept.

## Fix
`freshet.lock_tables_to_move` takes the locks without waiting. If one is refused, it gives up the others, waits for that one, and tries again.

## Cost
Under one migration after another, a move gives up within 20 s, and says to call again. It used to wait up to 10 s for each table.

## Test
`TestAMoveWaitsForAMigrationOfTwoTablesInEitherOrder` deadlocks without the fix.

## Left
A tester found one case that the fix makes worse, on PostgreSQL 16 only. If the calling transaction has already written two cached tables, and a migration is queued on each, the call tries for 10 s and fails, where it took 44 ms before.
Probably that release's `NOWAIT` does not pass a queued waiter. The manual asks for each call in a transaction of its own, where this cannot happen.
