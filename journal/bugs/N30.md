# N30: Under a quorum, a point-in-time recovery gave no LOST

## Found by
An independent tester (a model).

## How it showed
20 of 20 reads with the discarded write's token got the surviving row.

## Cause
A recovery starts a timeline, and every new timeline was taken for a quorum's failover.

## Fix
A fork excuses nothing if the history file names a recovery target for it, which even a new node can see. Nor does it if it lies below log that was durable,
or if a deposed primary's synchronous replica has replayed past it. So a promotion of the wrong replica is reported too.

## Cost
If a synchronous replica had log that the promoted one lacks, no one can know whether it was acknowledged, so that can be a false alarm. The simulator's checker now allows it.

## Test
`TestAQuorumDoesNotExcuseWhatARecoveryDiscards`, `TestAFailoverToAReplicaThatLacksAQuorumsWriteIsALoss` and `TestWritesThatADeposedPrimaryAcknowledgedAreALoss`. Each got the old row before its fix. The simulator's recoveries fail with the flaw `excuse`.
