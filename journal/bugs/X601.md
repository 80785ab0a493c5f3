# X601: `pg_repack` after `pg_upgrade` gives earlier tokens `LOST` (open)

## Found by
An independent tester (a model), on real processes.

## How it shows
A token outlasts an upgrade, and gets `LOST` once the database is repacked. It is the rest of [H605](H605.md).

## Cause
An upgrade is told from a dump by the badge's row being older than its table. The repack writes that row anew.

## What was tried
No change. The new cluster's first note could keep the verdict.

## Test
`TestARepackAfterAnUpgradeLosesNothing` is expected to fail.
