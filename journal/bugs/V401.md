# V401: A record that came by a dump hid a loss

## Found by
An independent tester (a model), on real processes.

## How it showed
A database that had come from a dump was dumped under writes, and restored in a new cluster. A write from during the dump got the older row. [Recorded tokens](../recorded-tokens.md) had caused it.

## Cause
Both restores took the same oids, so the second passed for an upgrade. Sequences are dumped outside the snapshot, so the record covered the lost write.

## Fix
Notes from another cluster count only if the badge's row is older than its table, as after `pg_upgrade`.

## Cost
Transaction ids wrap. So once a set-up is over four billion transactions old, about one upgrade in 4,000 is taken for a restore.

## Test
`TestADumpIsNoUpgradeThoughItGetsTheSameOids` fails without the fix.
