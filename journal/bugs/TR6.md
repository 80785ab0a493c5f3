# TR6: no bucket could be moved beside an event trigger that forbids drops

## Found by
An independent tester (a model), who was asked to break the fix of [flusher](flusher.md).

## How it showed
`freshet.release` failed in `DROP SEQUENCE`. No release had it.

## Cause
A move flushes the log by making a sequence, which it then dropped.

## Fix
The sequence is rolled back instead.

## Cost
A trigger that forbids `CREATE SEQUENCE` in schema `freshet` still stops a move, with its own error.

## Test
`TestAMoveDropsNothingThatAGuardCouldForbid`, which failed before. The tests of moves pass on PostgreSQL 16 and 18.
