# TO12: `status` said that a restored table did not exist

## Found by
An independent tester (a model).

## How it showed
After `pg_restore --clean --no-acl` under running nodes, `status` went on saying "there is no table". A node that started afterwards said only to run `freshet status`.

## Cause
Without a readable set-up a probe has no fingerprint of the catalog, so it kept what it had loaded in the middle of the restore. The first guess, that missing grants hide the table, was wrong.

## Fix
A probe of a shard without a set-up loads the catalog again once a second. A keeper with no problem to name sends the operator to `doctor`.

## Cost
One catalog query a second for each probe, until the shard is set up.

## Test
`TestATablesProblemIsKeptCurrentWithoutASetUp` and `TestStatusDoesNotSendTheOperatorToStatus` failed before.
