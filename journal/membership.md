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

## Losing many nodes at once

**Problem.** Every node tried to remove every dead one, a transaction each, in the loop that also renewed its 2 s lease. Each try carried every shard's roster, and
etcd logs a transaction even if its conditions fail. So losing a third of the nodes cost all the others their leases.

**Choice.** Renewals have a goroutine of their own. One transaction removes up to 50 nodes, and carries the rosters only if they differ from etcd's. The first node
by name tries at once, and twice as many each second after it, so a first that is stuck costs a second. Electing one remover was rejected: it would need a lease of its own, and it may be the one node that still hears the dead.

134 real agents and an embedded etcd in one process on eight shared cores, with 66 planted dead nodes; single runs. The counts run until 8 s after the removal, and include about 270 proposals
of the agents' regular checks for etcd's alarms. The times include the 2 s or more for which a node must stay unheard.

| Version | Shards | Proposals | Into etcd, MB | Removal, s | Leases lost |
| --- | --- | --- | --- | --- | --- |
| Before | 4 | 8,919 | 21.7 | 5.1 | 134 |
| Renewals apart, rosters only if changed, and a round ends at the first lost race | 4 | 1,200 | 1.3 | 4.9 | 0 |
| And 50 nodes in a transaction | 4 | 287 | 0.13 | 2.0 | 0 |
| And taking turns | 4 | 275 | 0.07 | 2.2 | 0 |
| Before | 640 | 9,662 | 733 | 15.5 | 134 |
| With all of it | 640 | 296 | 0.15 | 2.5 | 0 |

Turns gain little here, because this etcd does not wait for a disk, and the first removal is seen before most others try. They bound the tries when it is slow.

**Retries.** Upkeep that fails waits twice as long each time, up to 2 s, and starts afresh when an outage ends. Renewals keep their pace, since they are what finds that end.
A peer that refuses connections is dialled less often, down to once in 1.2 s, and at once when it dials back. One that is merely silent is still dialled every 150 ms, so that a healed cut costs no more than before.

**A node that waits for etcd** had opened its HTTP port and answered nothing, so a liveness probe would have restarted it. After half a second it now answers `/healthz` with 200 and the reason, and all else with 503.

## Rare cases for operators

These add to [the operations page](../docs/operations.md).

- `/readyz`: 200 while the node is warm and the others accept it. If no other was in service when it started, it must have been able to serve some shard. A new one must also reach each shard that they serve, and no member in service may refuse its login.
- The record is also doubted if all nodes are killed in a cluster's first 4 s. While a member is silent, keepers read it up to 200 times a second for each node.
- Without etcd, under `acks: primary`, a silent member stops its shard's reads. With `interlock: off`, reads are refused while an old primary is down, unless the new one has a quorum.
- If nodes die while etcd is down, the others take over within about 2 s, provided that half of the nodes still hear each other. A shard stops if it loses its keepers and the two nodes that stand in for them.
  A node that hears fewer than half, or has missed a change, refuses every read until it reaches etcd.
- In a move to another etcd, the first node to move closes the old etcd. Nodes that are still there act as if etcd were down, and none starts there. To go back, reload again.
- If the first node to move cannot reach the old etcd, others may still be using it. The same holds when nodes find etcd empty. No primary is then admitted, and reads need every member's answer,
  until every node has arrived. `freshet status` names those that have not: run `freshet stopped` for any that is dead. The records are doubted if a node stops or restarts before it has arrived.
- Nodes that are cut off look stopped. So before a cluster names its first primary, it leaves each member a replication slot, `freshet_OID_directory_home_…` (`…_lone_…` without etcd), in place of the last cluster's.
  A cluster that finds another's slot on its primary, or on one that is to succeed it, doubts [its record](../docs/operations.md#the-record) and admits no primary beside a silent member. The slot is inactive and holds back no WAL, so leave it, and exempt it from alerts on inactive slots.
- Freshet delays or refuses a change of members or of `acks` that could break the origin limit.
- For the tickets' switch, a set-up in a database without schema `freshet` counts as a new store's, but a shard that you add does as the others do.
