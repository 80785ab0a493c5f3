# TC1: a restart with a file that had been copied, and not reloaded, undid a later change

## Found by
An independent tester (a model).

## How it showed
One change went to every file and one node was reloaded. A replica was then added through that node. When the other restarted, the replica was unlisted, and after its promotion 40 of 40 reads were stale.

## Cause
A file counted as edited if it differed from the one that the node had last loaded. That says nothing of whether the edit came before or after the cluster's last change.

## Fix
Whenever the settings change, each node reads its file and records what was there already. Only a file that has changed since is an edit. A node that was away takes its file for old.
An edit of a file that was not up to date may not unlist a member, declare a quorum or show more columns. `judge` in `cluster/files.go` is the whole rule.

Refusing only the files that had been in force would have missed a copy that never was. A three-way merge needs every node's last settings in etcd, and still cannot decide a setting that was changed twice.

## Cost
Each node reads its file and writes one record at each change. Where Freshet cannot tell, an edit needs `freshet reload --publish`.

## Test
`TestAFileFromBeforeTheLastChangeUndoesNothing` (four histories), `TestAnEditOfAnOldFileUnlistsNoMember` and `TestAFileThatWasCopiedEverywhereCanBeEditedAnywhere`. All failed on the commit before the fix.
