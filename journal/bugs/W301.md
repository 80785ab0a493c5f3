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

The first fix let a copy from before the first tripwire or the first record pass, since other nodes answered the greeting. A developer (a model) found that by reading.
A node that finds such records, and did not begin them, now needs to see another node renew its lease in that etcd.

A clone of etcd's disk behind the same address still goes unnoticed by a running node. It is a second cluster: see [O202](O202.md).

## Cost
After etcd has restarted, a node that starts alone names no primary while another still reaches the members and not etcd.
A node that joins in a cluster's first 4 s starts about 1 s later.

## Test
`TestANodeThatStartsOnACopyOfEtcdSharesNoHomeWithTheOriginal`, `TestACopyFromAClustersFirstSecondsSharesNoHomeWithTheOriginal` and `TestANodeWhoseAddressLeadsToACopyOfEtcdAwaitsTheOthers` failed before.
