# two-stale-seeds: Two stale reads in the simulator, one of them the model's

A search of about 170,000 seeds found both at 6f4d85c7, just after the fix of [woken-primary](woken-primary.md). That fix was suspected, and has no part in either.

## Seed 20004617 of `TestCutsThatConnectionsOutliveAmongRandomFaults`
The model's transaction ids wrapped round to 0, which PostgreSQL never gives out. A sample's oldest writer of 0 means none, so a waiting commit seemed to show, and the fix of [P203](P203.md) let a fill go by that.
The model now skips 0. With only that change, the seed passes at 6f4d85c7.

## Seed 20004518 of `TestRandomFaultsWithLookups/random`
It fails alike with audits off.

1. C is promoted and named, while A runs on.
2. The only node is killed. etcd is restored to before the naming, and C is taken off the list.
3. The node starts, doubts the record, and hears A, which is the only member in service. It serves A.

This was first put down to the assumption that with no trusted record, the configuration leads to the primary. But the restored record still listed C among A's successors.

### Fix
A doubted record gives no proof, and is not believed again, while one of its successors has left the list and the server that it names has not. `freshet promoted`, a new promotion, or listing that server again ends it.
An independent tester (a model) broke the first version (W606): a successor that was silent for 2 s was struck off, and could then leave the list unnoticed. The record now lists those as `struck` while it is doubted.
To keep them as successors would have let a side copy pass for a failover.
A marked member's later timeline was the other evidence. It was not used, since that member need not answer.

A snapshot from before C was listed has no such trace, and looks like any restart of etcd and all nodes. def741c's assumption about a restored etcd covers that, unchanged.

### Cost
An operator who removes a replica while etcd and all nodes are down must run `freshet promoted`. Marking it out needs no more than before.

### Test
`TestAPrimaryThatLeavesTheListWhileEtcdIsRestoredLeavesNoStaleRow` failed before, and `TestAPrimaryThatLeavesTheListWhileTheRecordIsDoubtedLeavesNoStaleRow` with the first version.
