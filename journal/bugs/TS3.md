# TS3: Ordinary faults were taken for a rollback, and emptied the shard

## Found by
An independent tester (a model).

## How it showed
After a crash of one of the primary's processes with a slow recovery, a node's pause while the only replica restarted, and a freeze of over a minute.

## Cause
Each leaves a primary that was silent, has more log and has lost its senders. That was the whole sign of a rollback in [K3](K3.md)'s rule `severed`.

## Fix
The rule is gone. Waiting for a replica to follow was considered and not built: after a long partition, replicas may take many seconds to connect, so it would still empty the shard or refuse reads.
Emptying a shard as its primary comes back was judged worse than missing a rollback of a machine with its memory.

## Cost
That part of K3 is open again.

## Test
`TestAPrimaryThatLostEveryConnectionInASilenceKeepsItsEntries` failed before. The tester's crash and pause cost no fill.
