# TO8: No `LOST` for the last writes to a database that was replaced

## Found by
An independent tester (a model).

## How it showed
The nodes were shut out of a database, which took writes for half a second more and was then replaced on the same server. The last 32 of 130 writers read the older row with no `LOST`.

## Cause
Both databases' tokens name one run. Those past the old one's last probe were taken for the new one's.

## Fix
They count as the old one's up to where a node first saw the new one. Nodes agree on the earliest such position.

That gave a false alarm for a write to the new database before any node had seen it. So a writer's token now [names its database](TH8.md), and the position decides only for one that does not.

**That false alarm stays** for a token that set-up SQL 1 or 2 made, and is an upgrade note. The last write to the old database and the first to the new one can get the very same token,
depending on when the two changed places. The server keeps no record of that position once its WAL is recycled, and only one of the writes is lost.
A second reader (a model) checked this, and it stands. A database whose set-up makes such tokens has no triggers either.

## Cost
A write to a copy of the database on the same server, with the same badge, is reported lost for as long as the nodes find the original under the name in their `url`.

## Test
The cases "of that, after its last probe" and "of that, at a node that is told" of `TestTheFateOfAWritersToken` fail without the fix.
`TestOnlyWritesToTheOldDatabaseAreLostInASwapThatNodesSeeLate` got the false alarm without the digest.
The last step of `TestAWriteToANewDatabaseBeforeAnyNodeHasSeenItIsNotLost`, with a token of an earlier set-up, breaks the assumption.
