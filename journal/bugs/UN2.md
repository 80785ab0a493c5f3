# UN2: Restarted nodes passed over a seized shard's write just after its removal (partly open)

## Found by
An independent tester (a model).

## How it showed
A dead shard was seized, and both its keepers restarted. For about 0.4 s after its removal they served the row from before a session's write, and then refused again.

## Cause
They had never heard the shard, so they had no account of it. The third node's took two ticks of 500 ms to come through etcd, and nothing waited for it.

## Fix
A node that sees a shard leave without having heard it doubts that shard's parts, on keys that have moved, until etcd has an account of it or 5 s have passed.

**Still open:** an account that takes longer, as when its node is frozen or etcd is down, and a node that starts in the second after the removal. The wait has to end: no node may have an account,
and the buckets may have been moved properly while all were stopped. To record a silent shard before its removal was considered and not built. Such a record would turn the `LOST` that a replacement server brings into a lasting refusal.

## Cost
If no node has an account, those sessions wait or are refused for 5 s after the removal.

## Test
`TestANodeThatNeverHeardARemovedShardWaitsForAnothersAccount` fails without the fix. `TestANodeWaitsForAnAccountThatIsLate` is expected to fail.
