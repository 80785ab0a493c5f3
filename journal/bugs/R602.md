# R602: Partitioning a table in place gave LOST

## Found by
An independent tester (a model), on real processes.

## How it showed
A migration dropped a table's key, renamed it, made a partitioned table under its name, and attached it there. Every earlier token got `LOST`.
So it went with each step in its own transaction, and when a dump of only the schema was run over the live tables.

## Cause
A table counted as set aside only in the same transaction, and only while it was published, which takes a key. Any of Freshet's triggers from a dump counted as a restore.

## Fix
The session notes which cached names its commands have taken from their tables. A new table under such a name is no restore while the old one exists, unless a later transaction makes it under a dump's settings.
A dump's trigger counts only [on a new table or partition](R601.md).

## Cost
If the rename and the creation are in different sessions, that still counts as a restore.

## Test
`TestOnlyATableThatIsMadeInThePlaceOfALostOneIsRestored` and `TestADumpThatMakesNoTableIsNoRestore` fail without the fix.
