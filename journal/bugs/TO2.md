# TO2: a cluster put back the keys of another whose prefix lay inside its own

## Found by
An independent tester (a model).

## How it showed
With clusters under `/freshet` and `/freshet/staging`, etcd lost its data. The inner cluster's liveness keys came back with no lease, so its dead nodes were never removed, and a third of its keys failed for good.

## Cause
A node kept every key under its prefix, known or not, and wrote them all back. That also covered the inner cluster's settings and marks.

## Fix
A node ignores keys in any directory that is not one of its own (`cluster/prefix.go`). A prefix inside one of those directories, such as `/freshet/marks`, cannot be told apart, so whichever cluster starts second refuses.

## Cost
One more read of etcd at a start, and only for a prefix that has such a directory's name in it.

## Test
`TestAClusterPutsBackNoKeyOfOneWithAPrefixInsideItsOwn` and `TestNoClusterStartsWhereItsKeysWouldMixWithAnothers` failed before the change.
