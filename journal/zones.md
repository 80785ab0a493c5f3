# A lost zone

**Problem.** A zone takes a third of the nodes, members and etcd servers at once. The target for `tramline-zone.yaml` is a `lost_s` of 0.1 under quorum, and 0.3 beyond the wait for
the promotion with `--async`. That wait is about 0.43: hits end after 1.9 s, the promotion comes at 3.2 s, and one shard of three is hit.

We logged every read that took over 10 ms, with its shard, its error and how late the generator had sent it. That tells a refusal's cause from a lack of CPU.

| Cause | How it showed | Change | Afterwards |
| --- | --- | --- | --- |
| Both holders of a key, or both keepers, in one zone | A tenth of all reads failed for 3 s | Placement by zones | Quorum refused 0.005% of a run's reads, from 1.05% |
| A renewal of the etcd lease hung for 2 s on the frozen server. Survivors then went adrift, and wanted the lost member's lock too. | Misses failed from 1.3 to 2.7 s after the freeze, even under quorum | A slow renewal starts a roll call of etcd's servers, and is sent again. It counts as soon as the records have been reread. | Two quorum runs refused 0 and 6 reads then, from 13 at a lower rate |
| A frozen asynchronous primary woke with commits past the fork | No proofs until it was rewound. Its shard lost about 1 s of reads. | Only a commit after the keeper has found it makes it a rival. Earlier ones already counted as lost while it was silent. | None in five runs. But it [let strict reads go stale](bugs/silent-writer.md), and is undone. The frozen `--async` figure below is from before that. |

## What it costs now

One run each, at scale 0.1, with everything on six cores, of which the store could use four.

| | Killed: `lost_s`, refused | Frozen: `lost_s`, refused | Rise in origin reads |
| --- | --- | --- | --- |
| Quorum | 0.56, 0.00% | 1.63, 0.00% | At most 0.04% |
| `--async` | 0.77, 1.03% | 0.71, 1.25% | None |

**So the targets are not shown.** Most of the quorum's loss falls in the seconds of the zone's return, when the generator itself ran late for lack of CPU. On a busy machine the same runs passed, and lost 3.9 to 7.8.

## Members' zones

A zone that had one keeper and the other's source took both streams. A keeper cannot simply stream from its own zone, since one must read the primary, which may be in the third.
So it avoids its *partner's* zone. In the simulator, with no scouts, 8 of 36 layouts lost their entries before, and none does now.

We had blamed that for four fifths of the refusals at [the real size](real-size.md). **That was wrong.** Of 964,000, 735,000 were on the four shards whose surviving keeper was one starved node.
Five shards that lost both streams under a healthy keeper refused 15,000. The other cause is that all promotions land on one zone's machines, which then use up to 7.4 of 8 cores; fills stop on most shards meanwhile.

## An election in etcd

Survivors go adrift for part of an election. After 250 ms with too few locks a keeper let them go, and then needed a second to have them back. It now keeps them for 2.5 s if it lacks only word from etcd.
The drift also ends with the first renewal that left after it began. A unit test shows the first change; we have no run that times either. [The wait itself](bugs/etcd-election.md) stays.

## On eleven cores

Most late reads came in the half second of the zone's return, when woken servers took every core from the generator. The bench keeps a third of the cores from the store only on 16 or more.
For these runs, on a busy machine, we built it to do so on 11.

| `lost_s` | Scale | Killed | Frozen |
| --- | --- | --- | --- |
| Quorum, e8218b0 | 0.5 | 0.178; 0.041 | 0.046; 0.092 |
| With members' zones | 0.2 | 0.010 | 0.027 |
| The same, with no cores kept | 0.2 | 0.040 | 0.187 |
| With the kept locks too | 0.5 | 0.081 | 0.039 |
| `--async`, e8218b0, with no cores kept | 0.2 | 0.53 | 0.64 |
| `--async`, with both changes | 0.5 | 4.27 | 3.33 |

The noise is as large as any gain. The last run **failed** its limit on refusals, with no violation. The generator ran late for seconds, and the second zone had two primaries.
And 3.8 s after a deposed primary woke, keepers took it for a second primary, so its shard was refused for 2 s, until it was rewound. Any finished transaction counts for that.
An automatic `ANALYZE` [is enough](bugs/housekeeping.md).

## Left

- After a promotion, the reads that have waited ask for fills before the stream is back, and some are refused for the origin limit.

We considered a short timeout for each renewal, and did not try it: every new stream rereads all records, which would burden an etcd that is merely slow.

## The bench's checker

With `--async` it asks a new primary which recent writes it lacks, before that gets any write. The cache may know first, so an old answer is a suspect until then.
Only the surviving version is excused, for a session only after `LOST`, and a lost version that is still served 2 s later is a violation.

## Redials

Five could overlap on a slow server, and keepers took 17 WAL senders. A limit on overlap would let hung dials stop a lone member's proofs.
So only one takes a sender, and the rest are ordinary connections, whose failures are ignored.

An outside check still counted 13 where the manual said 12: surveys, redials and Patroni's finder each took one beside the probe, the stream and the scout. They now share one, so four keepers take at most 16.
To keep 12, a survey would have to wait for the scout that needs its verdict.
