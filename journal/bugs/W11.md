# W11: two clusters on one etcd merged, and a node that its peers rejected was ready

## Found by
A review (a model).

## How it showed
After a staging node's reload, production served staging's rows. A node with a mistyped `auth.peer` passed `/readyz` and refused its slots.

## Cause
A node registered under its prefix without asking whose cluster that was.

## Fix
It writes nothing until the cluster is seen to cache one of its databases and a running node has accepted it. Readiness needs the peers too. [TC11](TC11.md) was a way round this.

## Cost
A node exits if every running node rejects it.

## Test
`TestANodeCannotJoinAnotherCluster`, `TestANodeOfAnotherClusterExitsAndChangesNothing` and `TestANodeTakesNoTrafficWhileTheOthersCannotHearOfIt`. The testers' two scripts hold. It was fixed in 8e69c2d; the tests were not seen to fail.
