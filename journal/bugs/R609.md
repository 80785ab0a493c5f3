# R609: The manual had no way to restore a partition from before a move

## Found by
An independent tester (a model), on real processes.

## How it showed
`pg_restore --clean` of a partition's dump failed its `COPY`: as a mover at the first row that the shard owns, and otherwise at the first that had moved. The partition was left empty.

## Cause
A dump attaches a partition before its rows, so the test of buckets applies, and no session may write both kinds of row.

## Fix
Only in the manual: load the partition detached, delete the moved rows, and attach it. To let one session write both kinds would take a new way round the interlock, and was not built.

## Cost
The plain restore still fails, and leaves the partition empty unless it runs in one transaction.

## Test
`TestAPartitionIsRestoredFromBeforeAMove` follows the manual's steps.
