# emptied-list: A strict read missed a write just after the list of standbys was emptied

## Found by
An outside check under load (a model). Three strict reads were stale within 0.5 s of the change, though the keepers reached the primary. The manual was weakened at first, which was no fix.

## How it showed
1. Under `acks: quorum`, the replicas stop receiving.
2. `synchronous_standby_names` is emptied, as Patroni does without strict mode, and a write is acknowledged.
3. A strict read starts a round of probes. The replicas answer before the primary, and the read gets the old row.

With the primary 40 ms further off than its replicas, that happened in 3 of 3 runs on real servers.

## Cause
Any two answers proved a round. Whether the quorum was in force went by the primary's answer to the round before.

## Fix
A quorum's proof is no newer than the last answer of each member that is within reach (`proof/reach.go`). That includes replicas, since one may have been promoted with no list. The record can speak for those.
A member is out of reach from when a probe fails, or is 250 ms later than its round trip, until it answers. Even then a keeper gives no proof without a primary that, by the nodes' polls, the other keeper reaches. After a second of that it gives up its share of the origin limit.

The probe's session hears of the reload in time. Commits stop waiting only when the checkpointer says so, and the postmaster signals that after the sessions.

| Not taken | Why |
| --- | --- |
| Always use the primary's position | While replicas stall, commits that wait for them would stop all reads. |
| Wait only for strict reads | Tokens and the 2 s bound rest on the same proofs. |
| Wait 500 ms, as for other silences | Nodes would take the proofs for stalled at each frozen primary, and call the reserves. |
| Let each keeper judge alone | One that is cut off proves the same stale read: the flaw `blind`. |

## What remains
1. The primary dies at some instant.
2. At that instant it is cut off from keepers and replicas. Its list is then emptied, and it acknowledges a write.

If the cut drops or rejects packets as that death does, every node and replica gets the same messages in both. A quorum promises reads in the first, so after any finite wait they are served in the second. The wait only chooses how slow a primary must be to pass for dead.

Likewise, a keeper that a node cannot hear may have died with the primary, so its view cannot count. Nor does that of a keeper with no current stream. That one is a choice, since nodes could be fed by neither keeper.

## Cost
A strict read waits for the slowest member, and no longer for the second quickest. In the simulator, over ten seeds each, the slowest strict read took 10 to 88 ms at a primary's crash, and 220 to 298 ms at a freeze.

The bench ran before and after in turn, with Tramline's load at scale 0.08 and 1% strict reads, on five crowded cores. No read was refused. The noise outweighs any change, and only the first pair was fairly quiet.

| | Before | After |
| --- | --- | --- |
| `lost_s`, crash | 0.041, 0.114, 4.3 | 0.029, 3.3, 0.46 |
| `lost_s`, freeze | 0.030, 0.043, 2.0 | 0.038, 1.0, 0.029 |
| Strict p99 over both faults, ms | 32, 111, 831 | 148, 610, 268 |

One pair at scale 0.2 was short of CPU: 0.037 against 0.252 for the crash, and 0.288 against 0.467 for the freeze.

## Test
`TestAStrictReadSeesAWriteThatFollowsTheEmptyingOfTheList` has real servers. `TestStrictReadsSeeWhatIsAcknowledgedOnceTheListIsEmptied` fails under the flaws `first-answers` and `blind`.
`TestAQuorumWaitsForAReplicaThatMayHaveBeenPromotedWithNoList` has the promotion, and `TestStrictReadsWaitOnlyBrieflyForAPrimaryThatIsLost` bounds the cost.
