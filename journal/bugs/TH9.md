# TH9: Under a quorum, a restore to before the last failover is not followed (open)

## Found by
An independent tester (a model).

## How it showed
The primary was restored from a snapshot of an earlier timeline, and both replicas ran on. Plain and strict reads gave the discarded rows. No acknowledged write is missed, since the restored primary
can acknowledge none until a replica is rebuilt.

## Cause
The ledger takes it for a deposed primary, and the two replicas prove freshness. It leaves a history only when every member has.

## Fix
None was tried, for lack of time. The ledger could make no proof while the member that was the history's primary answers as the primary of an earlier one, and no other primary is known.

## Cost
None.

## Test
`TestNoProofOutlivesARestoreOfThePrimaryToAnEarlierTimeline` is expected to fail.
