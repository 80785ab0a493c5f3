# N16: clients, and a node's own `MGET`, moved to another cluster that took a dead node's address

## Found by
An independent tester (a model).

## How it showed
A Go client gave the other store's row in 600 of 600 reads. A healthy node's `MGET` gave it for a third of the keys.

## Cause
No handshake named the cluster. The client took whoever answered, dialled all of that node's peers, and let them outvote its own.

## Fix
A topology carries the cluster's id, which etcd keeps and running nodes put back. A client keeps to its first, and `Connect` fails if its addresses disagree.
Nodes check the id in their handshake and in every message, since two clusters can have the same names and secret.

No id survives both an emptied etcd and a full stop. So a topology also has hashes of shard 0's URLs, and a client takes a new id from one of its own addresses, once
no old node is connected, if a URL is the same. An id made from the URLs alone was rejected: `postgres://db/app` is the same text in many deployments. The system identifier
was too: a clone has it, and an upgrade changes it.

Released Go clients and stock Redis clients cannot check an id. Only a different `auth.read` for each cluster protects them.
No node can fix that. Take two histories, in each of which a node of cluster B, on a new machine with its own etcd and store, gets address X and the secret that cluster A has.

1. A's only node had X and died. A client that was set up for A connects to X and sends `GET trips:1`. It must get no row.
2. A never existed. A client that was set up for B, with the same address and secret, does the same. It must get B's row.

No process of A runs in either, and B shares no disk, etcd or database with A, so nothing that A could have left reaches B. The client's bytes are the same too: on a new connection
a stock client sends only what its settings hold, and checks only a certificate against the name that it dialled. So B's inputs are equal, and a refusal in the first history is one in the second,
where a healthy cluster would never serve. A different secret, host name or authority separates them, but each is a setting of the client.

A second reader (a model) checked this.

Refusing a connection that has not asked this node for its slots would not help either. phpredis asks one node, and reads from the others without a word, as `redis-cli` does.

Making the password `auth.read` plus the store's random badge was weighed, since that setting would differ by default. Accepted beside the plain secret, it protects only those who opt in, as a secret of their own already does.
Required, it fails every deployed client at the upgrade, and again when that store is rebuilt. And it misses the likeliest pair: a staging cluster on a restored copy has the same badge. Nodes without `auth` would gain nothing either. It was not built.

So each cluster is assumed to have its own `auth.read`. Checking that this is enough found a gap: a node with no `auth` refused the password, and then served the reads behind it on that connection. It now refuses them too.

The same secret is all that keeps a Go client from another lone node whose file has the same URL text, since a lone node's id is made of that. A random id would not help, because the client must take a restarted node.
The store's badge would tell unrelated stores apart, at the price of refusing a store that was rebuilt, and was not added. It cannot tell a node on a staging copy from one that has restarted together with its database.
To refuse both would make every restart of a single node need a restart of its applications. An independent tester (a model) tried again, and found these two histories alike even with the badge:

1. A lone node dies. Another deployment's lone node, with the same file and secret, takes its address, and its `url` leads to another store. The client must get no row.
2. A lone node restarts while its database is replaced by a new one at the same `url`. The client must get the new rows, as it does if the node runs through that.

So the same assumption covers it. `TestAGoClientGetsNoRowFromAnotherLoneNodeWithTheSameURL` shows the first history.

Having A's surviving nodes warn whoever has the address was rejected. It misses the history above, loses the race with the first read, and lets any holder of a read secret stop a node.

## Cost
`Connect` waits up to 0.2 s for its other addresses. If a single node, or a cluster whose etcd was emptied, restarts with all of shard 0's URLs changed, running clients
refuse it and must connect anew. So must those that meet only nodes of the last release after a rollback.

## Test
`TestAClientKeepsToItsClusterThroughALossOfAllItsState` got the other cluster's row while nodes sent no id. `TestAnotherClusterAtADeadNodesAddressIsNotRead`,
`TestAddressesOfTwoClustersAreRefused` and `TestANodeOfAnotherClusterIsRejectedThoughNamesAndSecretsAgree` cover the rules; they need the new fields, so they were not run before.
`TestARedisClientGetsNoRowFromAnotherClusterAtItsNodesAddress` shows why the assumption is needed. `TestANodeWithoutAuthAcceptsNoPassword` fails without the last fix.
