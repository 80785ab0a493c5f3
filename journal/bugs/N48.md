# N48: a keeper that was cut off from the cluster, but not from the store, kept or won the origin limit

## Found by
An independent tester (a model).

## How it showed
The healthy nodes filled 90 misses a second, not 163, and none after they had restarted.

## Cause
It let go of its locks once, when the others fell silent, and then took any that was free. One of two nodes never let go.

## Fix
A removed keeper learns of its removal from the members, and asks for no lock: see [K2](K2.md). One that still has etcd is not removed. While it hears neither its partner
nor half the nodes, it offers a share now and then, and lets go of everything whenever another keeper has one.

## Cost
A keeper whose cluster is mostly dead, and cannot be removed, leaves half the limit unused for about a second in ten.

## Test
`TestARemovedKeeperThatStillReachesTheStoreLetsGoOfTheLimit` and `TestAKeeperThatNodesCannotReachLeavesTheLimitToOneThatTheyCan`. In both the keeper kept its locks before the change.
The tester's script now gets 163 to 165 fills a second throughout.
