# F170: an application that lost its nodes forgot a failover

## Found by
An independent tester (a model).

## How it showed
A node had told a client of a new primary. The client was then cut off, and `GetOn` read the old primary in 10 of 10 reads.

## Cause
What a node had said of a primary was kept with its connection.

## Fix
The client keeps the latest primary that any node has named, with no proof. Only a proof that no connected node contradicts takes that back to an earlier timeline. [F169](F169.md)'s rule also keeps an old primary out of the replicas' pools.

## Still open
A process that no node has told, and whose primary's pool leads to the old primary, still reads it. The manual had asked only that some running node has met the successor, which was never enough. Two histories give that process the same inputs:

1. The server is the only primary, and the nodes are stopped.
2. The process and the old primary are cut off from the rest, where a successor has been admitted.

The old primary is not written to by the admission, and cannot be, since it is out of reach. To refuse both would leave no way back to SQL without nodes.

## Cost
If a failover is undone while no node runs, processes that had heard of it refuse queries until a node runs or they restart.

## Test
`TestALentQueryRemembersAFailoverWhenItsNodesAreGone`. `TestALentQueryThatNoNodeHasToldStaysOffAnOldPrimary` is expected to fail.
