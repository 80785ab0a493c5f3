# A lost zone

**Problem.** A zone takes a third of the nodes, members and etcd servers at once. The target for `tramline-zone.yaml` is a `lost_s` of 0.1 under quorum, and 0.3 beyond the wait for
the promotion with `--async`. That wait is about 0.43: hits end after 1.9 s, the promotion comes at 3.2 s, and one shard of three is hit.

We logged every read that took over 10 ms, with its shard, its error and how late the generator had sent it. That tells a refusal's cause from a lack of CPU.

| Cause | How it showed | Change | Afterwards |
| --- | --- | --- | --- |
| Both holders of a key, or both keepers, in one zone | A tenth of all reads failed for 3 s | Placement by zones | Quorum refused 0.005% of a run's reads, from 1.05% |
| A renewal of the etcd lease hung for 2 s on the frozen server. Survivors then went adrift, and wanted the lost member's lock too. | Misses failed from 1.3 to 2.7 s after the freeze, even under quorum | A slow renewal starts a roll call of etcd's servers, and is sent again. It counts as soon as the records have been reread. | Two quorum runs refused 0 and 6 reads then, from 13 at a lower rate |
| A frozen asynchronous primary woke with commits past the fork | No proofs until it was rewound. Its shard lost about 1 s of reads. | Only a commit after the keeper has found it makes it a rival. Earlier ones already counted as lost while it was silent. | None in five runs |

## What it costs now

One run each, at scale 0.1, with everything on six cores, of which the store could use four.

| | Killed: `lost_s`, refused | Frozen: `lost_s`, refused | Rise in origin reads |
| --- | --- | --- | --- |
| Quorum | 0.56, 0.00% | 1.63, 0.00% | At most 0.04% |
| `--async` | 0.77, 1.03% | 0.71, 1.25% | None |

**So the targets are not shown.** Most of the quorum's loss falls in the seconds of the zone's return, when the generator itself ran late for lack of CPU. On a busy machine the same runs passed, and lost 3.9 to 7.8.

## Left

- While etcd elects a leader, an asynchronous shard that has lost a replica has no proofs. Its misses waited or failed for about 1.5 s.
- One quorum run refused 26 misses, about 1.2 s after each fault. We suspect that an election of over a second still sets the survivors adrift.
- Members have no zone, so the surviving keeper may stream from the lost one. It left a frozen source only after 2.5 s, until [the real size](real-size.md#3-both-streams-in-one-zone) showed the cost.
- After a promotion, the reads that have waited ask for fills before the stream is back, and some are refused for the origin limit.

We considered a short timeout for each renewal, and did not try it: every new stream rereads all records, which would burden an etcd that is merely slow.

## The bench's checker

With `--async` it asks a new primary which recent writes it lacks, before that gets any write. The cache may know first, so an old answer is a suspect until then.
Only the surviving version is excused, for a session only after `LOST`, and a lost version that is still served 2 s later is a violation.

## Redials

Five could overlap on a slow server, and keepers took 17 WAL senders. A limit on overlap would let hung dials stop a lone member's proofs.
So only one takes a sender, and the rest are ordinary connections, whose failures are ignored.
