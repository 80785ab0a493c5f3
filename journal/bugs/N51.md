# N51: `Commit` deadlocked on megabytes of keys

## Found by
An independent tester (a model).

## How it showed
With 100,000 keys and a deferred trigger that raised notices, it hung until its context ended.

## Cause
The whole batch was written before anything was read, while the server waited to write its notices.

## Fix
The batch is written by a goroutine of its own. Sending no keys when there are many would have lost the check that the shard owns them.

## Cost
None measured.

## Test
`TestCommitOfManyKeysBesideManyNotices`, which timed out before for both `Commit` and `CommitSQL`.
