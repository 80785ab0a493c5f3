# TC8: a rollout never took effect if etcd lost its data half way

## Found by
An independent tester (a model).

## How it showed
After the last old node had gone, the new replica was still unlisted, and after its promotion 40 of 40 reads were stale.

## Cause
Files and settings were ordered by etcd's revisions, which putting the records back assigns anew.

## Fix
Each publication has a random stamp, and the record of a file names the stamp that was in force. A running node offers its file again if etcd has lost the record, which also saves an edit that came with a restart into an empty etcd.

At first the files' records were put back ahead of the settings. A new node took that for a change, and its own file for old. They now go in one transaction.

## Cost
None measured.

## Test
`TestARolloutEndsThoughEtcdLosesItsDataHalfWay` and `TestAnEditSurvivesARestartIntoAnEmptiedEtcd` failed on the commit before the fix.
