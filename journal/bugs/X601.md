# X601: `pg_repack` after `pg_upgrade` gave earlier tokens `LOST`

## Found by
An independent tester (a model), on real processes.

## How it showed
A token outlasts an upgrade, and gets `LOST` once the database is repacked. It is the rest of [H605](H605.md).

## Cause
An upgrade is told from a dump by the badge's row being older than its table. The repack writes that row anew.

## Fix
The row of the materialized view `freshet.restored` is a second witness, which `pg_repack` leaves alone. It is older than its view only after an upgrade, since a restore fills the view after making it.

## Cost
None. To both repack the schema and refresh that view, within a million transactions of an upgrade, would still remove both signs.

## Test
`TestARepackAfterAnUpgradeLosesNothing` failed before.
