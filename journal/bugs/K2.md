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

That left half of the nodes or more, cut off together with a server that the others cannot reach and replace. To those nodes that is the same as etcd being down and the others dead,
when reads must go on. But the other side can tell that it has told nobody, so it now makes no such change (`cluster/displaced.go`). etcd lists the nodes that were removed for silence.
Before a change of settings or a mark, a node calls the roll, since a liveness key may be seconds old. If enough nodes are silent to serve, it asks whether enough members answer to carry a notice.
If not, the change waits for either, or for `freshet stopped`. A node that starts alone waits too, and other starting nodes do not count it as running.

A refused connection was rejected as a sign that a node has stopped, since a firewall gives the same. Letting a minority serve again, and counting every silent node instead, would restore
the promise that only membership needs etcd. It was rejected: a refused reload does not keep the application from writing to the new server, and a minority that stops by itself needs no operator.

## Cost
A shard that is down cannot be replaced without one more command, once half of the nodes have crashed and not returned. With such nodes, each change takes up to 2.3 s longer.
As for N40. With etcd down, reads also stop once over half of the nodes are lost. Of two clusters on one database, a node that has lost both etcd and a peer refuses.

## Test
`TestARemovedKeeperThatStillReachesTheStoreLetsGoOfTheLimit` and `TestACutOffNodeGivesWayToAClusterThatWasFoundedAnew`. Without the change the node kept its lock, and went on serving.
`TestACutOffNodeDoesNotServeAServerThatTheClusterHasLeft`, `TestANodeThatStartsWithAnotherServerTellsOneThatIsCutOff` and `TestANodeWithoutEtcdRefusesWhileItIsInAMinority` each failed before their rule.
`TestAServerIsNotReplacedWhileHalfOfTheNodesMayStillServeIt` and `TestANodeDoesNotStartWithAnotherServerWhileHalfOfTheNodesMayStillServeTheOld` (real processes) failed while
the check still got through to the old server. `displaced_test.go` covers marks, larger clusters and names that are used again.
