# TH9: Under a quorum, a restore to before the last failover is not followed

## Found by
An independent tester (a model).

## How it showed
The primary was restored from a snapshot of an earlier timeline, and both replicas ran on. Plain and strict reads gave the discarded rows. No acknowledged write is missed, since the restored primary
can acknowledge none until a replica is rebuilt.

## Cause
The ledger took it for a deposed primary, and the two replicas proved freshness. It leaves a history only when every member has.

## Fix
There is no proof while the member that last led the history answers as the primary of another (`Ledger.Reverted`). That covers an earlier timeline, a timeline number that is used again, and a restored dump.
It ends when the replicas are rebuilt or marked out, or one is promoted. A keeper that starts later never had a primary to verify the replicas by, and so proves nothing either.

## Cost
Reads are refused until the operator has chosen one of the two logs.

## Test
`TestNoProofOutlivesARestoreOfThePrimaryToAnEarlierTimeline`, and on real servers `TestReplicasProveNothingOnceThePrimaryIsRestoredToBeforeTheFailover`. Both failed before.
`TestAPrimaryThatAcknowledgesAloneVoidsAQuorumOfOtherMembers` expected proofs beside a primary that a dump had replaced, which is this bug. It now deposes that primary first.
The test on real servers failed once on a loaded machine. It counted the 2 s from when the restored server took queries, and the keepers reached that about 0.1 s later. No write was acknowledged in between, so the 2 s must start later. Waiting for the refusal to begin gave the nodes a minute.
The test now asks the restored server when each keeper has probed it, which took 0.3 s. They must connect within 2 s, a strict read must then be refused at once, and the others after 2 s.
