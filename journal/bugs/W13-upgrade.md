# W13-upgrade: A clean pg_upgrade gave LOST

## Found by
An independent tester (a model).

## How it showed
A token from before the upgrade was told of a failover.

## Cause
Any other database system was taken to have discarded the whole log.

## Fix
A system that begins at least a segment past the old one's end, and has the very row of its badge, is an upgrade. What had been lost before it stays lost.

## Cost
None known.

## Test
`TestACleanUpgradeLosesNoWrite`, with real `pg_upgrade`. It passes, and was not run again without the fix.
