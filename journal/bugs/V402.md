# V402: Every new write got `LOST` after two restores

## Found by
An independent tester (a model), on real processes.

## How it showed
One table was restored, and the database was later dumped into a new cluster. All new tokens got `LOST`. [U305](U305.md)'s fix had caused it.

## Cause
The position of the table's restore came with the dump, which passed for an upgrade as in [V401](V401.md).

## Fix
The same.

## Cost
None.

## Test
`TestADumpIsNoUpgradeThoughItGetsTheSameOids` fails without the fix.
