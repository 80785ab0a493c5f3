# UN5: a shard that once had a replica is refused beside a batch job at every later start (open)

## Found by
An independent tester (a model), who was asked to break the fix of [UE2](UE2.md).

## How it showed
A shard's last replica was removed, and its primary and all nodes were restarted. A job then ran `ANALYZE` on a cached table in a transaction, and all nodes restarted again.
Another table was refused until the job ended: 3 of 3. After a plain `UPDATE`, only the job's table was. A rolling restart was not affected, nor was a shard that never had a replica.

## Cause
etcd's record of the settings keeps the shard in `shrunk` for as long as it has one member, and does not say when the replica left. So each new keeper suspects every writer that is open at its start.

## Fix
None was built. Age cannot clear the record, since a commit can stall for any time. Nor can a restart of the primary, as the record does not name the run that had the replica.
It would be sound to clear it once a keeper has seen the writers end that were open when the last keeper stopped reading the replica. That needs a path from the keeper to the record of the settings,
which must not clear a later removal. A mistake there would bring back UE2's wrong answer, while this refusal names its transaction and ends with it.

## Cost
None.

## Test
`TestAPrimaryServesBesideATransactionThatBeganAfterItsLastReplicaWasRemoved` is expected to fail.
