# UN5: a shard that once had a replica is refused beside a batch job at every later start

## Found by
An independent tester (a model), who was asked to break the fix of [UE2](UE2.md).

## How it showed
A shard's last replica was removed, and its primary and all nodes were restarted. A job then ran `ANALYZE` on a cached table in a transaction, and all nodes restarted again.
Another table was refused until the job ended: 3 of 3. After a plain `UPDATE`, only the job's table was. A rolling restart was not affected, nor was a shard that never had a replica.

## Cause
etcd's record of the settings keeps the shard in `shrunk` for as long as it has one member, and does not say when the replica left. So each new keeper suspects every writer that is open at its start.

## Fix
`shrunk` is gone. Every keeper suspects the open writers, and [clears those that are seen not to be committing](../stalled-commits.md). What is left is [TW1](TW1.md).

## Cost
As for [UE2](UE2.md).

## Test
`TestAPrimaryServesBesideATransactionThatBeganAfterItsLastReplicaWasRemoved` was refused before. `TestSettingsThatListShrunkShardsStillOpen` has the old record.
