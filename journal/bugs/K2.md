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

That was not enough where a `url` moves to another server, since no keeper stayed behind to post anything: a test got the old server's rows. Holding such a change for a while after a
removal was tried, and missed a node that was cut off just before the reload. Now notices stay on a server for 4 s after it has left the configuration, and a node that has not looked for 1.5 s
trusts no member until it hears etcd or most nodes. A node without etcd that is in a minority refuses in any case.

Still open: half of the nodes or more, cut off together with a server that the others cannot reach and replace. To those nodes that is the same as etcd being down and the others dead,
when reads must go on.

## Cost
As for N40. With etcd down, reads also stop once over half of the nodes are lost. Of two clusters on one database, a node that has lost both etcd and a peer refuses.

## Test
`TestARemovedKeeperThatStillReachesTheStoreLetsGoOfTheLimit` and `TestACutOffNodeGivesWayToAClusterThatWasFoundedAnew`. Without the change the node kept its lock, and went on serving.
`TestACutOffNodeDoesNotServeAServerThatTheClusterHasLeft`, `TestANodeThatStartsWithAnotherServerTellsOneThatIsCutOff` and `TestANodeWithoutEtcdRefusesWhileItIsInAMinority` each failed before their rule.
`TestOneOfTwoNodesThatIsCutOffWithItsServerStopsServing` shows what is open.
