# TO8: No `LOST` for the last writes to a database that was replaced

## Found by
An independent tester (a model).

## How it showed
The nodes were shut out of a database, which took writes for half a second more and was then replaced on the same server. The last 32 of 130 writers read the older row with no `LOST`.

## Cause
Both databases' tokens name one run. Those past the old one's last probe were taken for the new one's.

## Fix
They count as the old one's up to where a node first saw the new one. Nodes agree on the earliest such position.

## Cost
A write to the new database before any node has seen it gets a false alarm. To avoid that, a token would have to name its database, and running nodes would take such a token for one of an unknown run.

## Test
The cases "of that, after its last probe" and "of that, at a node that is told" of `TestTheFateOfAWritersToken` fail without the fix.
`TestAWriteToANewDatabaseBeforeAnyNodeHasSeenItIsNotLost` shows the false alarm, and is expected to fail.
