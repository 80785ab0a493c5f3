# CI14: the simulator's replicas reconnected without new processes

## Found by
The simulator: `TestTokensThatNameNoIncarnationKeepThePromises` with seed 740010867, at cdfc4e0 and c5055a8.

## How it showed
A listed replica without a slot was taken for an unlisted standby that had left, and the shard never recovered.

## Cause
The model of PostgreSQL was wrong. A keeper had seen the replica's receiver, but not yet tied it, when the replica was paused. A cut then ended its connection, which came back, and the replica answered again
with the same receiver. A receiver makes one connection ([TL1](TL1.md)), so the keeper held that the later one was another standby's. It ended at the primary's next crash.

A real receiver connects once and exits when that connection breaks (`WalReceiverMain` in `walreceiver.c`). So this is neither [TV1](TV1.md) nor [TD7](TD7.md), which was the first guess.

## Fix
After a cut, the model gives both ends of the connection new PIDs. The guard is unchanged.

## Cost
None.

## Test
`TestAReplicaMayReconnectWhileTheKeepersDoNotHearIt` plays that history, and failed before. The seed now passes at both commits.
A connection can also outlive a short cut, with its PIDs. `TestAReplicasConnectionMayOutliveACutWhileTheKeepersDoNotHearIt` and `TestCutsThatConnectionsOutliveAmongRandomFaults` play such cuts.
