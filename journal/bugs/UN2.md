# UN2: Restarted nodes passed over a seized shard's write just after its removal

## Found by
An independent tester (a model).

## How it showed
A dead shard was seized, and both its keepers restarted. For about 0.4 s after its removal they served the row from before a session's write, and then refused again.

## Cause
They had never heard the shard, so they had no account of it. The third node's took two ticks of 500 ms to come through etcd, and nothing waited for it.

## Fix
A node that sees a shard leave without having heard it doubts that shard's parts, on keys that have moved, until etcd has an account of it or 5 s have passed.

That left an account that took longer, and a node that started just after the removal. Now the heir [records the seizure](../runs.md), so the session gets `LOST` with no account. The wait remains for shards that were not seized.

## Cost
If no node has an account, those sessions wait or are refused for 5 s after the removal.

## Test
`TestANodeThatNeverHeardARemovedShardWaitsForAnothersAccount` and `TestASeizureIsReportedWithNoAccountOfTheRemovedShard`.
