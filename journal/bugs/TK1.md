# TK1: a joining node whose file had a placeholder for a date stopped every read

## Found by
An independent tester (a model), who was asked to break the fix of [TF6](TF6.md).

## How it showed
A cluster still had its first settings. A node joined with a file that added a replica, and had the modification time 1, as under Nix. All nodes refused reads, in 3 runs of 3.

## Cause
The date made the file look older than the cluster, and so like one from an etcd that had been lost.

## Fix
A date before 2020 counts as unknown. The inode's change time was considered: a `chown` at each start would then switch TF6's guard off for ordinary files too.

## Cost
Such a file passes for a rollout after etcd was lost, as one does that is written at each start. A file that really is older than the cluster's first start still stops reads until `freshet reload --publish`.

## Test
`TestAPlaceholderForAFilesDateIsNoDate`.
