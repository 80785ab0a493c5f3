# V602: A new type for a routing column never got its locks

## Found by
An independent tester (a model), who tried to break the fix of [V507](V507.md).

## How it showed
Beside four sessions that read one partition directly, `ALTER TABLE ... TYPE` never ended, and `lock_timeout` did not stop it.

## Cause
That fix lets go of a partition that it has waited for, and starts again. The readers who had queued behind it got in first, each time.

## Fix
A retyping takes its locks as PostgreSQL does. A new key or a dump's trigger does so once one partition has been in its way five times.

## Cost
After that fifth time, it can again deadlock with a `COPY` that is just starting in another partition.

## Test
`TestAMigrationGetsItsTurnAmongAPartitionsReaders` fails without the fix.
