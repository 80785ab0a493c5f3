# R503: A migration that copied the triggers gave LOST

## Found by
An independent tester (a model), on real processes.

## How it showed
pg-osc swaps in a filled table, and repeats the old one's `CREATE TRIGGER` commands. Every token of the shard got `LOST`.

## Cause
[U305](U305.md) took any such command for a restore.

## Fix
That rule is gone. A restore shows by making a table under the cached name, or by its [birthmark](V406.md).

## Cost
None.

## Test
`TestAMigrationThatCopiesTheTriggersIsNoRestore` fails without the fix.
