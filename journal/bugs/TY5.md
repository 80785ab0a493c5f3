# TY5: `status` printed a call that the older set-up lacks

## Found by
An independent tester (a model).

## How it showed
With one shard down at the upgrade, the others were refused, and the printed `freshet.seize` failed with SQLSTATE 42883.

## Cause
The remedy did not depend on the set-up's format.

## Fix
`status` and `doctor` say to run the set-up first where it is the older one.

## Cost
None.

## Test
`TestAShardWithTheOlderSetUpIsToldToRunThatBeforeASeize`, which failed before.
