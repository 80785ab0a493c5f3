# N39: after etcd had been restored, an unedited file undid a change

## Found by
An independent tester (a model).

## How it showed
A node that restarted with the file that it had last loaded unlisted a standby. After its promotion 20 of 20 reads were stale.

## Cause
The restore took the record of the node's file back, so the file looked edited.

## Fix
Nodes tell a restored etcd by its edition, and put back what it lacks. That also lets a shard be added after a restore to before a split, which had been only a lead.

## Cost
None measured.

## Test
`TestAnUneditedFileUndoesNothingAfterEtcdWasRestored` and `TestAShardCanBeAddedAfterEtcdWasRestoredToBeforeTheSplit` failed when nodes believed the snapshot. The tester's script holds.
