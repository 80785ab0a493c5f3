# N53: a node that was cut off kept its stock clients

## Found by
An independent tester (a model).

## How it showed
A quarter of node-redis's reads failed for as long as one node of four was cut off from the others.

## Cause
The node only said `TRYAGAIN`, which gives a client no cause to ask for a new map. Its own map named it master of twice its share, since all others seemed silent.

## Fix
A node that for 1 s has heard no majority, and no keeper of some shard, ranks itself last and redirects its refusals. Only a slot's first owner does that, so there is no circle.

## Cost
A lone survivor that has also lost etcd sends stock clients to dead nodes, even for shards that it can serve. With two nodes nothing changes, since their clients need not understand `MOVED`.

## Test
`TestANodeThatIsCutOffSendsStockClientsAway`, which fails if the node is never stranded. In the tester's case no read fails from 10 s on.
