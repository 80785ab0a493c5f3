# stale-catalog: A migration above read committed went by an old catalog

## Found by
An independent tester (a model), on real processes.

## How it showed
A repeatable-read migration altered a partition or an index that was newer than its snapshot, and left the table unguarded, or unable to take updates. A procedure also gave a replica identity that stopped updates.

## Cause
Queries of the catalog use the transaction's snapshot, and commands do not. The check of an identity ran only if the query's text had those words.

## Fix
Whether a command concerns a cached table is decided from the present catalog. If it does, and the snapshot differs there, it fails with 40001. An identity is checked whatever the text says.

## Cost
Such a migration must be run again.

## Test
`TestAMigrationThatCannotSeeACachedTableAsItIsFails` and `TestAFunctionCannotGiveAnIdentityThatStopsUpdates`.
