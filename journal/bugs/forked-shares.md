# forked-shares: At a promotion both keepers let go of their shares, and no miss was filled for a second

## Found by
A list of the late reads of `tramline-faults.yaml`'s failover, whose `lost_s` had risen from 0.006 to 0.018. The bug was never released.

## How it showed
1. A keeper adopts the new timeline, which voids all its proofs.
2. Under a quorum, the next proof takes a few probes. The nodes still say that the other keeper is well.
3. Each keeper leaves its share to the other. It stays away for 0.25 s, and then waits out a handover.

Three runs each, in turn on an idle machine, with the workload cut to its failover:

| | Misses waited from the promotion until | `lost_s` |
| --- | --- | --- |
| 811cf404 | 0.3 s later | 0.003, 0.005; 0.066 when the host was busy |
| d043d1c0 | 1.1 s later in two runs, and 0.2 s in the third | 0.019, 0.030; 0.052 when the host was busy |

In one of those, 36 reads were refused.

## Cause
The rule of [proofless-guard](proofless-guard.md) waits until a keeper has had no proof for 1.9 s. It dated that by the newest proof, or by the keeper's start if there was none.

## Fix
The wait also begins anew with each history. In four runs at scale 0.25 on a crowded machine, the longest wait of a miss was then 0.13 s.

## Test
`TestAKeeperKeepsItsShareWhileItAwaitsTheFirstProofOfANewHistory` failed before. It also requires that the keeper gives way if only its partner gets proofs.

With the fix, seed 5 of `TestOneLossIsReportedOnceWhicheverKeysTheTokenNames` failed, as five of 1,500 had without it. That test sent a second read while the first was waiting, and both carried the lost token. It now waits for each answer, and passes all 1,500.
