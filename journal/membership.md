# When a node is gone

**Problem.** A dead node's slots need a new holder soon. But an outage of etcd, or one node's losing
etcd, must move nothing: that node still serves, and a move costs a warm-up.

**Rejected without building.** The usual record with an etcd lease. When nodes cannot reach etcd, all
leases lapse, and the end of the outage would empty the cluster.

**Choice.** A node's record has no lease. A liveness key beside it has one of 2 s. Another node deletes
the record only when that key is gone and it has not heard the node on the peer network for five
rounds of 0.5 s. Rounds are counted only while etcd answers, and start again after an outage.

A node that hears none of the nodes which etcd calls alive removes nobody. Without that rule, one that had lost its peers
removed a healthy one that had lost only etcd.

**Joining.** A node that joined while the others could not reach etcd used to turn `active` after 5 s. They had not heard of it, and so
fed it nothing, and it refused its slots until they had. It now stays `joining` until every node that it hears has connected to it. In
the bench, with three nodes cut off from etcd for 15 s and a fourth added, no read was refused (one run, at a twentieth of the load).

**Restarts.** A killed node's key outlives it, so a new process cannot tell a crash from a second
node with its name. Waiting for the lease takes up to 2 s. Instead it marks the key as asked for, and a
running holder puts it back. With no objection in 300 ms the name is taken, and an old process that
wakes later stops.

Single runs of `go test -race -v ./internal/cluster ./internal/cluster/peer`, on loopback with embedded etcd:

| Event | Time |
| --- | --- |
| A dead, unheard node is removed | 2.5 s |
| A process joins under the name of one that has just died | 0.40 s |
| Messages flow again after a peer restarts | 50 ms |
| Messages flow again after a silent cut heals | 147 ms |

The last comes from overlapping attempts to connect, one every 150 ms: an attempt that went into the
cut takes 1.5 s to fail. A 300-byte message and its reply take 41 µs through the mesh, and a burst of
100 costs 1.1 µs a message (`go test -bench . ./internal/cluster/peer`, 32 shared cores).
