# K2: a keeper that missed a change of members could spend the origin limit a second time

## Found by
A review (a model) of the manual's exceptions.

## How it showed
It was reasoned, not seen: a node that runs on without etcd keeps its old list of members, whose locks the new keepers may no longer need.

## Cause
Nothing told a node that it had been removed, or that its cluster had been founded anew in an emptied etcd.

## Fix
By the notices of [N40](N40.md). A removal raises the count that keepers post on the members, and comes before any change that the old list would not overlap. A node
that has lost etcd and some peer, and finds that count ahead of all that it has heard, lets go of its locks and refuses until it reaches etcd. So does one that finds
another cluster's keepers in its database.

Still open: a node that loses etcd, its peers and the members at once, and gets only its old members back after they have all been replaced.

## Cost
As for N40. Of two clusters on one database, a node that has lost both etcd and a peer refuses.

## Test
`TestARemovedKeeperThatStillReachesTheStoreLetsGoOfTheLimit` and `TestACutOffNodeGivesWayToAClusterThatWasFoundedAnew`. Without the change the node kept its lock, and went on serving.
