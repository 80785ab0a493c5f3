# One stream from a replica, and one from the primary

**Problem.** Both keepers [streamed from replicas](stream-source.md). A replica decodes only what it has replayed, so late replay stopped
both streams at once. Within 2 s nearly every read of the shard was refused, although the primary was well.

**Options.**

| | Late replay | Failover |
| --- | --- | --- |
| Both from replicas | Reads are refused, or go to the origin | The entries are kept |
| Both from the primary | No effect | The entries are lost, or need a scout |
| Move to the primary when replay is late | 1.5 s and a gap first | The entries are kept |
| One of each | No effect | The entries are kept |

**Choice.** One of each. Nodes follow the replica's stream while it is current, and turn to the other when a read has waited.
The third option remains for a lone node, which has one stream.

## What the primary's stream needs

- **It shows commits that no replica has.** A failover could erase those, so a keeper releases them only once a replica has received them. Receiving goes on when replay is late.
- **It could count as a synchronous replica.** With `*` in `synchronous_standby_names`, any sender that reports a flush position does, and Patroni sets `*` at every promotion.
  So a stream reports a flush position only to advance its slot, and takes it back in the same write. Once a probe has shown `*` it reports none. Its slot then stands still, and it leaves for a replica.
- **It is no fresher than its last probe.** The stream does not say that its server has been deposed.
- **A promotion leaves both keepers on the primary, or one with no stream.** They tell each other their sources through the nodes' polls, and one moves. It copies the other's slot if it can, and so need not wait for open transactions.

## Measured

`06b31e3` (3 runs) against `29b6718` (5 runs). Each run had 2 shards, 3 nodes and the load of `workloads/tramline-week.yaml` for 22 s. Two ran at once, which
saturated the 32 cores. No run had a violation.

| | Two replicas | One of each |
| --- | --- | --- |
| Replay 5 s late under three times the writes: `lost_s` | 4.27, 3.65, 3.30 | 0.152, 0.057, 0.018, 0.025, 0.035 |
| Reads refused | About 50,000 | 0 |
| p99 of a read of one's own write, ms | Refused | 14.5, 13.0, 9.5, 9.9, 10.2 |
| Replay 0.2 s late: `lost_s` | 1.71, 0.80, 0.38 | 0.065, 0.016, 0.005, 0.012, 0.013 |
| The primary crashes during late replay: `lost_s` | 2.96, 2.89, 2.75 | 1.53, 1.26, 1.29, 1.23, 1.19 |
| A plain crash: `lost_s` | 1.41, 1.29, 0.93 | 1.45, 0.13, 0.12, 0.08, 0.03 |
| CPU seconds of the four decoders | 6.2 to 6.5 | 7.3 to 7.5 |
| CPU seconds of the probes | 20.5 to 22.5 | 23.9 to 24.8 |

The host was contended in the first two new runs. The primary now pays for one decoder, about 8% of a core here, and retained 31 to 68 MB of WAL.

**Removed.** Fills that proved themselves on the primary with no stream at all ([lag.md](lag.md)).

## Log that the replica's stream cannot reach

**Problem.** A plain crash, which had cost 0.003 s, cost 0.58 s in one tour, and refused reads in 1 of 18 crashes in a row. The primary's last commit had reached only the replica that
nobody streams from. A quorum's proof names the higher of the two positions, and no slot can be made on a replica while the primary is dead. With a stream on each replica this could not happen.

To learn how often, we stopped a primary's senders at random instants, which to its replicas is a crash, under 625 writes a second:

| | Samples | The replicas differ | The furthest ends inside a record |
| --- | --- | --- | --- |
| Single-row commits | 513 | 3.3% | 0 |
| With a flood of 20,000 rows a second | 184 | 6.5% | 0.5% |

Half of the differences fall the wrong way. The same gap opens after a promotion: until a replica follows, the new primary has log that no stream may pass on.

| Option | Verdict |
| --- | --- |
| A standing slot on the other replica, to stream from when needed | Needs no physical replication, but is a third slot to advance all the time, and does nothing after a promotion. Not built. |
| Prove less: a commit that the primary does not show yet has not been acknowledged | Sound for the 2 s bound alone. A replica out of the keeper's reach may have shown it to a session, so nodes would need a second kind of horizon. |
| **A scout on whichever member is ahead** | Chosen. Nodes already know how to serve all but the keys that a scout names. |

On a primary no probe can vouch for the catalog, so that scout ends at any commit that changed one. Without this rule the simulator fails within 100 seeds. What a scout found
is kept through a promotion that keeps its log, or hits would stop at the very moment of the promotion.

In the simulator, a key that nobody writes is a hit in 19 of 20 such crashes, and in 233 of 240 reads during 15 s without a follower, with half of the runs losing their streams as well. The rest are the model's broken and slow scouts.
`TestHitsGoOnWhileTheStreamedReplicaGetsNoLog` has both on real servers.

The history that was written for that rule found an older fault: a fill from a primary did not wait while a replica showed newer DDL, as its stream did.

**Still open.** In `faults/changes.yaml`, replay falls late 11 s after both streams were cut, and 126 and 234 reads were refused in two runs. No other late replay refused any. We suspect
that the attempts which failed during the cut had the primary shunned, so that no keeper streamed from it. That was not confirmed.
