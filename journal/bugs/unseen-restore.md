# unseen-restore: Replicas vouched for log that a restore out of the keepers' sight had discarded

## Found by
Leads of an independent tester (a model), which we staged on real servers.

## How it showed
The primary of a quorum shard was cut off from the nodes, and restored. Reads gave a discarded row in two ways.

1. Both replicas were ahead of the restore, within one segment. They reconnected and confirmed the new log, so writes were acknowledged. Their positions stood still, and they went on proving freshness.
2. The restored primary wrote past the replicas, and was restarted where the nodes could reach it. That passed for a plain restart, and the entries stayed.

## Cause
Both took the lack of a contradiction for evidence. A witness of a quorum needed only to have caught up once. A witness of a restart needed only to have run through it, and a replica
stayed verified if it had no more than the new run began with.

## Fix
- A replica that has a new connection, or log of unknown origin, is no witness until the primary has answered a later probe (`Ledger.Adrift`).
- Replicas stay verified through a restart only if the new run begins just where the old log was known to end (`joins`). Otherwise they must replay a new record.
- A witness of a restart must be verified, and have had as much of the old log as any replica that either keeper saw (`Incarnation.Supplied`, a new field of reports).
- A primary that is started as a standby and promoted again is believed only if a replica had all its log, or follows it ([TS2](TS2.md)).

## Cost
Under `quorum`, reads are refused if a replica reconnects while the keepers cannot reach the primary, until they can or a replica is promoted. So they are while such a primary takes writes, if a replica follows another or lacks its name.
A crash that leaves the primary with log that no replica has empties the shard, unless a replica follows it again within about half a second. Misses wait until one does.

## Test
`TestReplicasThatTurnToAnUnseenRestoreProveNothing` and `TestAReplicaWithDiscardedLogIsNoWitnessOfARestart` gave the discarded row before, on real servers. `supply_test.go` has each rule.
