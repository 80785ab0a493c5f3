# R402: After etcd was emptied in an upgrade, new nodes awaited the old ones for good

## Found by
An independent tester (a model), on real processes.

## How it showed
No primary could be admitted, and the end of the upgrade then had every record doubted.

## Cause
A new [home](O202.md) awaits each node until it strikes itself off, which def741c never does.

## Fix
A liveness key now says that its node does so. The others strike off any other node, once they see it renew its lease there. The key alone would not do, since a copy of etcd has it too.

## Cost
An old node that restarts meanwhile has no record doubted, as under def741c. Liveness keys have a new field, which that release ignores.

## Test
`TestANodeOfTheReleaseBeforeHasArrivedOnceItRenewsItsLease` failed before.
