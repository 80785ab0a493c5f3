# W807: An old disk undid the drop of a node without etcd

## Found by
An independent tester (a model), on real processes.

## How it showed
Rows were removed with `pg_surgery`, and `freshet drop` followed. The node came back with a copy of its `data_dir` from before, and served them again.

## Cause
Without etcd, the drop's only trace was that the file had gone.

## Fix
Such a node also marks each drop in the shard's WAL, a spot check's too. A file is loaded only once a scout has read the log since it was saved, and that scout names the table.
A stream does not see the mark. So if the node's stream began before the end of the primary's log, as on a late replica, the file's rows are left out.

| Where to keep the drop | Verdict |
| --- | --- |
| Tie the file to its inode | A snapshot of the disk keeps that. |
| Have scouts look for `pg_surgery`'s page images | Drops have other causes. |
| A counter in the set-up | Nodes write no data, and it needs the new set-up. |
| A message in a savepoint that is rolled back | Built. No subscriber saw it, but it took a transaction id, which nodes promise not to. Our guess that its record names the parent transaction was wrong for a first savepoint. |
| **A message of no transaction** | Chosen. |

## What is left
A failover that discards the mark, or a node that is killed before it has marked a spot check's drop, leaves an old disk as before. The first needs a replica that has the bad change and not the mark.

## Cost
Without etcd, `freshet drop` and `bypass off` fail while the shard's primary is away, though the entries are dropped. Subscribers that ask for messages get one for each table. Any role can log such a message, and so void saved rows.

## Test
`TestALoneNodesDropOutlastsADiskFromBeforeIt` served the removed rows. `TestAScoutNamesTheTableOfADropWhoseMarkTookNoTransactionID` and `TestASoleKeeperDoubtsSavedRowsIfItsStreamMayPassOverADrop` have the parts.
`TestALoneNodesDropOutlastsAnOldDiskAndAFailover` is expected to fail. The kill after a spot check has no test, since nothing can hold a node at that point.
