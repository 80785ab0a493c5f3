# TF6: after etcd had been emptied, a node with an old file founded the settings

## Found by
An independent tester (a model).

## How it showed
The node served an old relation's rows: for good if the others had been stopped, though their files were newer, and otherwise until they had reached etcd.

## Cause
The first node's file became the cluster's. Any other file that came later was taken for the start of a rollout, and waited for the founder to go.

## Fix
A file that was written before the founding is no rollout. If it contradicts the founder's, all nodes refuse until the operator publishes one. The same holds for a node whose published
settings are replaced by some that do not descend from them, as when two etcds have diverged. A new cluster that finds another's keepers in its database
waits 5 s, in which running nodes put their records back.

Telling the two apart by the cluster's age was rejected, since a rollout in the first minute would have stopped reads.

A file that is written anew at each start has a late date, and is then just what a first rollout brings. So where reads are wrong at once if the file is right, the date no longer matters:
it has another relation, or lists a server that answers as a primary and is none of the founder's. A member that is not yet promoted is an unlisted standby, which is never admitted.
Publishing the union of both files at once was rejected, since it would put two primaries into a shard whose `url` moves.
A date now counts only if it is a second before the founding. File systems' clocks are coarse, and `TestARoutingCanBeRolledBackAsTheRefusalsAdvise` once failed in the way that a file dated too early gives.

A snapshot could also bring back a mark that had been withdrawn. No record can show that, but etcd starts every lease's time afresh when it gets a leader. The nodes
keep two leases that were granted 3 s apart (`cluster/vigil.go`). A starting node that finds them level, with no running node to replace them, refuses until each mark is repeated or withdrawn.
The raft term was rejected, since `etcdutl snapshot restore` starts it again. Dropping the marks was too, since one may keep a corrupt replica out.
A mark that comes before the first pair is written together with a broken pair, so no snapshot has it without one. With etcd's lease checkpoints, a copy that was taken between the two leases' checkpoints kept a gap of 300 s, passed for unbroken, and gave a stale strict read. Only a gap of 2 to 5 s counts now.
The same leases also guard [the shards' records](../record.md).

Still open: a snapshot from a release that kept no leases can bring back a withdrawn mark. It has just the records that the upgrade found, and an upgrade stops all nodes too.
We tried doubting every mark that has no pair, by taking that exception out of `checkVigil`. The upgrade's own first start then refused all reads until the mark was repeated.
That would stop every upgraded cluster that has a mark, though its records are promised to carry over, so it was not kept. Take a new snapshot after the upgrade.

Also open: no running node knows better. A stale node that is alone in an emptied or restored etcd sees exactly what a first start, or a restart of everything, sees.
Take two histories, in which node B starts on a new machine, with a file that lists only member x, and finds etcd empty.

1. There has never been a cluster. B must serve.
2. Node A ran, was given member y or a bypass, and has stopped. Then etcd was emptied. B must not serve by its file.

A second reader (a model) checked this, also against the interlock: y's admission is written only on y, which B does not list, and x can run on as a primary. The snapshot without leases is the same records in both of its histories, too.
No witness separates them:

| Witness | Why not |
| --- | --- |
| The other nodes | None runs. Any that does is already heard. |
| B's disk | It is new. An old one would lack A's changes, though it could show that some cluster had existed. That was not built, since a node has no place to write to. |
| Locks, sessions and temporary slots in the store | They end with A. They are already used while A runs. |
| A row or a permanent slot in the store | Freshet promises to leave neither. It would also be missing if A could not reach x when it took the change. |

With a restore in place of the emptying, the first history is a restart of etcd and all nodes with no change since the snapshot. So only an operator's word at every first start, and after every such restart, would be safe.

## Cost
Nodes of a new cluster whose files contradict each other refuse, where they used the first one's. So does a first rollout whose file is dated before the founding.
So does a cluster with a marked member after a restart of etcd and all nodes, or if all stop within 4 s of its founding, until the mark is repeated. One node asks etcd about the leases four times a second, marks or not. So does a first rollout that changes a relation, until it ends. A new cluster on a database that another uses serves 5 s later.

## Test
`TestAStaleFileThatFoundsTheClusterAnewIsNotServedBesideANewerOne` and `TestAStaleNodeThatFindsEtcdEmptyWaitsForTheRunningOnes` (real processes),
`TestFilesThatContradictEachOtherAfterEtcdWasEmptiedStopTheCluster`, `TestAFileFromBeforeEtcdWasEmptiedIsNoRollout` and `TestEditsOnBothSidesOfAMoveToAnotherEtcdStopTheCluster` failed before the change.
So did `TestAFileThatIsWrittenAtEachStartStillContradictsAStaleFounder` and `TestAStaleFounderIsNotServedBesideANewFileThatListsAnotherPrimary`, before the rule that needs no date.
A first version of the second stopped the stale node cleanly, and passed without the fix, since the running node then kept the whole origin limit.
`TestAMarkDoesNotComeBackWithASnapshotWhileNoNodeRuns` was an expected failure before the leases. They were also tried with real processes and `etcdutl snapshot restore`.
`TestAMarkDoesNotComeBackWithASnapshotFromBeforeItsVigil` failed before a mark came with a pair.
`TestAMarkDoesNotComeBackWithASnapshotFromAReleaseWithoutVigils` and `TestAStaleNodeThatIsAloneInAnEmptiedEtcdDoesNotServe` show what is open.

## The needless doubts (open)
A later review weighed these, and built none.

| Doubt | Idea | Why not |
| --- | --- | --- |
| etcd restarted while no node ran | Compare its ids and raft term | A snapshot of its disk keeps both, and may lack a naming. |
| All nodes died before the second lease | Compare the first lease's age with the wall clock | No other promise rests on two machines' clocks. |
| Marks must be repeated | Let a marked member's answer do | Most marked members are dead, and a mark that was lost would not show. |

`TestARecordStandsIfTheOnlyNodeDiesJustAfterTheFounding` is expected to fail.
