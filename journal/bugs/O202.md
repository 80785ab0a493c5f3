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

## What is left
A cluster whose keepers are cut off from every member leaves no lock, and neither does one that has stopped. A new cluster must name a primary in the second case, so it does in the first.
The old one gives way when it next connects to a member that the new one reaches.

If it reaches only the old primary, its reads are stale. That was shown on real processes. In both of these histories, the keepers are cut off from A and B, and then reach only A:

1. B has died meanwhile. Reads must go on, as they must when a primary restarts while a replica is down.
2. A second cluster has started, has lost A, and has admitted B.

Their etcd and A answer alike in both, since the second cluster's locks ended with its sessions, and nodes write nothing to the store. To refuse in both would stop a shard for a dead replica, which the manual promises not to do.
The second cluster cannot refuse instead: it sees what the first cluster of any store sees. It stays a known issue.

## Cost
After etcd is emptied or replaced out of reach, a dead node holds up failovers until `freshet stopped`. A new cluster no longer admits a promotion beside a silent member.
A keeper's new connection makes one more query, and so does each probe while its record is not believed. etcd has a new key, `home`, and records a new field, both of which the release before ignores.

## Test
`cluster/home_test.go`, and `TestANodeThatRestartsWithAnotherPrefixAdmitsNoPrimaryBehindTheOthersBack` on real processes. All but the test of a second address of one etcd failed before.
`TestANodeWithoutEtcdAdmitsNoPrimaryBehindAClustersBack` failed before that node had a home.
`TestAClusterThatWasCutOffNoticesThatAnotherHasAdmittedAPrimary` shows what is left.
