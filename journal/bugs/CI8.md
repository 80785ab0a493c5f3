# CI8: a rollout beside an open transaction left both streams on one member

## Found by
CI's tests, run on too few processors.

## How it showed
In `TestRestartsBesideAnOpenTransactionCostNoEntry` both keepers came to stream from one replica. When that restarted there was no slot left to copy, and the shard was stale until the transaction ended.
The test checked only the entries, and passed if the replica's restart was not the one that mattered. Once it checked the streams it failed at once.

## Cause
During a handover a shard has three keepers, and the newcomer is told of one partner. That could be the one which was leaving, so it chose the same kind of member as the one which stayed.
It could also choose before it had heard of any. And after a second it took every member but its partner's for blocked, and gave up a copy that was under way.
The last two were found by reading.

## Fix
The partner is a keeper that stays. A newcomer waits up to a second to hear of it. A keeper with no stream tries a member on which a probe has lately seen a slot.

## Cost
A newcomer's stream can start up to a second later. If the slot that it saw has gone, it loses up to 2.5 s there.

## Test
That test, which now wants a stream on the primary and one on a replica after each node's restart. The three parts of the fix were not tested apart.
