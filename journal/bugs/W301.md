# W301: nodes that were restarted on a snapshot of etcd admitted a primary behind the others' back

## Found by
An independent tester (a model), who set out to break the fix of [O202](O202.md).

## How it showed
A snapshot was restored as a second etcd, and some nodes were restarted on it. After a cut and a failover, a node on the first etcd gave stale strict reads for as long as they were tried.

## Cause
A snapshot has the home's id too, so the two sides' keepers took each other for one cluster.

## Fix
A starting node that doubts the records also renames the home. The doubt then lasts while any member shows a keeper of the old name.
A running node whose address comes to lead to an etcd with another cluster id begins a new home there, as in a move from an etcd that is out of reach.

Two copies still go unnoticed: one from a cluster's first 4 s for a starting node, and a clone of etcd's disk behind the same address for a running one. Both are a second cluster, which the manual assumes away.

## Cost
After etcd has restarted, a node that starts alone names no primary while another still reaches the members and not etcd.

## Test
`TestANodeThatStartsOnACopyOfEtcdSharesNoHomeWithTheOriginal` and `TestANodeWhoseAddressLeadsToACopyOfEtcdAwaitsTheOthers` failed before.
