# TO12: `status` said that a restored table did not exist

## Found by
An independent tester (a model).

## How it showed
After `pg_restore --clean --no-acl` under running nodes, `status` went on saying "there is no table". A node that started afterwards said only to run `freshet status`.

## Cause
Without a readable set-up a probe has no fingerprint of the catalog, so it kept what it had loaded in the middle of the restore. The first guess, that missing grants hide the table, was wrong.

## Fix
Until a shard is set up, keepers report only that, which stays true. `doctor` still names each table's own problem, and a keeper with no problem to name sends the operator to it.

A first attempt loaded the catalog again every second. It passed the probe's test and failed on running nodes: without a fingerprint, keepers do not pass a new catalog on.

## Cost
None.

## Test
`TestAProblemThatNoMarkWatchesIsNotKept` and `TestStatusDoesNotSendTheOperatorToStatus` failed before. The first also checks that the set-up ends the problem.
`TestAProblemOfAShardWithoutASetUpIsNotKeptAndTheSetUpEndsIt` does the same on a running node.
