# restore-during-join: A node never joined if etcd was emptied or restored as it started

## Found by
A run of faults under load, whose audit waited seven minutes for one node.

## How it showed
The node read the records, and etcd was then emptied. From then on it logged every 9 s that etcd had been restored while no node ran, although five others ran.

## Cause
Its watch resumed from a revision that the new etcd had not reached, and etcd lets such a watch wait. A running node notices by its lost lease, or when a keeper reads the record. A starting one has neither,
and the check of the watch looked only for records that were too old.

## Fix
That check also reads everything again when etcd's revision is below the one followed.

## Test
`TestANodeJoinsThoughEtcdIsRestoredAfterItHasReadTheRecords` times out without it.
