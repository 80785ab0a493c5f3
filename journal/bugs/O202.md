# O202: a failover during a move to another etcd gave stale reads without end

## Found by
An independent tester (a model).

## How it showed
Two of three nodes had been reloaded with another etcd. The third and the primary were cut off from the rest, and the replica was promoted and admitted.
The third node's plain and strict reads gave the old primary's row for as long as they were tried.

## Cause
A move copied the records and left the old ones in force. Each side read its own in place of a silent member's answer.
A node that went back, one that started with its old file, and a restart with other endpoints or another prefix all gave two records too.

## Fix
The records have one *home* (`cluster/home.go`). A new home lists the nodes that may still use the old one, and nobody reads or writes a record there until that list is empty.
The first node to move closes the old home, follows its watch up to the closing, copies the records and empties the list. If it cannot reach the old etcd, each node strikes itself off once it has written back what it knows.
One that restarts or is declared stopped brings nothing, so the records are then doubted. Nodes that find etcd empty begin a new home too, since an address that has come to lead to another etcd looks the same.

A restarted node knows nothing of the old etcd, so there the members are the only witness. Each keeper holds an advisory lock that names its home, and says whether it relies on its record (`probe/claim.go`).
No record comes to be believed beside another home's keepers. A session looks just after it has taken its lock, so of two believed records the later sees the earlier, and is doubted.

| Other option | Why not |
| --- | --- |
| Compare etcd's cluster id | It comes from the peer URLs and a token, so two etcds can share it. |
| Only close the old etcd | The usual reason for a move is that it is lost. |
| Only the locks | A node that is no keeper holds none, and may become one after the cut. |
| A second cluster refuses all reads | It is right while every member answers, and a roll would stop at its first node. |

A node without etcd neither looked nor took a lock, so it could admit a primary beside a cluster that reached only the old one. Each of its runs now has a home of its own.

At first the home was part of the view, and a test showed that the loss of etcd's data then disturbed every node's view.

## A cluster that was cut off
A cluster whose keepers are cut off from every member leaves no lock, and neither does one that has stopped. So a second cluster named a primary, lost it, and admitted another.
The first then reached only the old primary, took the other member for a dead replica, and served stale rows. That was shown on real processes.

It was first held to be undecidable, since "the second cluster's locks ended with its sessions, and nodes write nothing to the store". A second reader (a model) broke that:
the second cluster hears every member before it believes its record, and can leave a trace there. A physical slot that reserves no WAL takes no transaction id, logs nothing, can be made on a standby, and outlasts a crash.

So a record comes to be believed only once the members have a *home slot*, which names its home and replaces any other (`proof/company.go`, `probe/homeslot.go`).
Another home's slot on the named primary, or on its would-be successor, doubts the record. It is believed again once every member has answered, or by `freshet promoted`.

| Choice | Why |
| --- | --- |
| Only the primary's slot doubts | After a power cut the home is renamed, and a replica that starts late has the old name. To doubt for that would need a person while the old primary is dead. |
| Slots are replaced only when a primary is about to be named | A cluster that stands by could otherwise depose the one in use, by being first to connect after a restart. |
| A replica with no room for the slot is excused, and the primary is not | Replicas with no free slot were served before. The keeper tries again each second. |
| A shard of one member, or with no interlock, makes a slot only in another's place | Its record speaks for no member, so the getting-started file leaves nothing behind. |
| A node without etcd that finds a cluster's slot needs every member's answer | It otherwise admits a new promotion beside a silent primary, on which it can leave no slot. |
| The name begins `freshet_OID_directory_` | Under Patroni, format 5's `freshet.replicas()` counts every other physical slot as a standby, and moves would wait for it. |

| Other option | Why not |
| --- | --- |
| Rely on the record only while its *own* slot is there | Patroni drops unknown slots at each restart. A primary that restarts beside a dead replica would stop its shard. |
| That, with `ignore_slots` | It matches whole names or a type. The name changes with the home, and `type: physical` also keeps departed members' slots, which hold WAL. |
| A few fixed names, used in turn | A cluster is fooled after a whole number of turns, and a node without etcd takes one at each start. |
| A file, written by a function | It needs a superuser's set-up, and is not synced. |

## What is left
The manual assumes these away. In each pair, the cluster that must decide gets the same answers from the members and from etcd. A is the old primary, and B the replica.

| Who decides | It must refuse | It must go on |
| --- | --- | --- |
| A cluster that returns to A, finds no slot there, and hears nothing from B | A second cluster left its slot and admitted B. Patroni then dropped that slot from A, which outlived its lease as a primary. | A restarted under Patroni, which dropped this cluster's slot, and B is dead. |
| A cluster whose etcd has restarted, which finds B promoted with its own slot, and hears nothing from A | Its etcd is a restored copy. The original cluster reaches only A. | etcd, the nodes and A lost power, and B is the failover. |
| A node without etcd, which finds B promoted with such a node's slot, and hears nothing from A | That other node runs, and reaches only A. | That node was this one's earlier run, and died with A. |

Patroni's watchdog prevents the first. A slot whose name follows a counter in etcd would show an old copy in the second, but not one that was taken after the cut.
The node's address in the slot's name would settle the third only for a restart in place, and a node that died with A's machine returns elsewhere. A cluster of 0.5 leaves no slot at all.

A cluster whose etcd had restarted at first took *any* slot for its own: see [revived-cluster](revived-cluster.md).

## Cost
After etcd is emptied or replaced out of reach, a dead node holds up failovers until `freshet stopped`. A new cluster no longer admits a promotion beside a silent member.
A keeper's new connection makes one more query, and so does each probe while its record is not believed. etcd has a new key, `home`, and records a new field, both of which the release before ignores.
Each member of a shard has one more slot, and each keeper looks for it once a second. A first naming takes one more round of probes.

## Test
`cluster/home_test.go`, and `TestANodeThatRestartsWithAnotherPrefixAdmitsNoPrimaryBehindTheOthersBack` on real processes. All but the test of a second address of one etcd failed before.
`TestANodeWithoutEtcdAdmitsNoPrimaryBehindAClustersBack` failed before that node had a home.
`TestAClusterThatWasCutOffNoticesThatAnotherHasAdmittedAPrimary` and `TestANodeWithoutEtcdAdmitsNoPrimaryWhileAClusterThatWasCutOffMayReachTheOld`, on real processes, failed before the home slot.
`keeper/company_test.go` has the keeper's rules, and `probe/homeslot_test.go` what they assume of PostgreSQL.
