# Letting Patroni's leader key speak for a member that is down

**Problem.** Without a quorum, a member that does not answer may have been promoted. So one stopped replica, or the dead primary after a failover,
made a shard refuse every read until an operator marked it out. Quorum shards met this too, since Patroni sets `synchronous_standby_names = '*'` at a promotion.

**Options.**

| | Why not |
| --- | --- |
| Assume that a silent member stays a replica | A partition then gives stale reads. |
| Have Patroni's callback say who was promoted | It runs after the promotion, and may not run at all. |
| Ask Patroni's REST API | It is down with the member. |
| Read only who holds the key now | A member can take the key, lose it, and finish its promotion afterwards. |

**Choice.** Read every write of the key, from etcd's history. Patroni writes a member's name there before it promotes it. So a member that was seen once, and has not held the key
since, is still what it was. One that has held it must answer, until it has been seen as a primary. A pause, or history that was compacted, makes every member answer once more.
`never_primary` is the same statement made by the operator, for any failover manager.

Both are off by default: they are promises that Freshet cannot check.

**Wrong guess.** A keeper was to need only its own readings. The simulator found, in one seed of a long sweep, a keeper that started after a replica had taken and lost the key.
That replica was promoted 4 s later, out of reach, and a strict read was stale. Keepers now pass on who has held the key.

## Keepers that start late

Another seed restarted every keeper between the take and the promotion, so none was left to tell.

| Option | Verdict |
| --- | --- |
| Keepers write the holders that they see to etcd | Misses a take while no keeper runs, or in the second before the last one dies. |
| Every past holder in etcd's history must answer | Names every former primary, and none of them could be excused again. |
| Believe the role in Patroni's member key | A member can write `replica` in the very cycle in which its promotion starts. |
| **Past holders must answer, unless they have since written Patroni's `history` key** | Chosen. A leader adds its name there once it is a primary. The member that made the database is excused too. |

A new keeper goes back 20,000 revisions, or to the last compaction. etcd reads every revision in a watch's range, whatever its key, so a watch from the beginning could stall an etcd that is never compacted.
If the key was not written in that span, there is no watch. What remains is a promotion that stays under way for longer, with every keeper restarted meanwhile. Only a history without end could rule that out.
The price is that a primary which retook the key without a promotion looks like one whose promotion is under way, so after a later failover it must answer, or be marked out.

## Measured

`go test ./test/e2e -run PatronisKey -v`, five runs on a crowded machine, with Patroni 3.0.2, `ttl` 20 and `loop_wait` 1.

| | Asynchronous | Quorum |
| --- | --- | --- |
| A replica stops: `lost_s` | 0 to 0.085 | |
| Switchover: `lost_s` | 0 to 0.215 | 0.02 to 0.535 |
| The primary crashes | Hits resume 0.03 to 0.17 s after the promotion, which takes about 18 s | `lost_s` 0.45 to 1.235 |

Only the asynchronous crash refused reads. The quorum crash misses its target of 0.25. Under `*` a proof needs the other replica, which took about 2.3 s to follow the new primary.

A [scout on the new primary](two-streams.md#log-that-the-replicas-stream-cannot-reach) now covers that time. Five runs of the quorum case then lost 0.035 to 0.090 s in the crash, and 0.015 to 0.045 in the switchover.
We cannot say how much of that is the scout's. The test counts late reads for half a minute, so it mostly measures the machine: with eight clusters at once, the builds before and after both lost 0 to 4 s, and neither refused a read.
With Patroni's default timeouts, too, the other replica followed in time. The scout's gain shows where a replica does not: see `TestHitsGoOnWhileTheStreamedReplicaGetsNoLog`.

One asynchronous switchover in ten, with those eight clusters, refused 0.3 s of reads, and ended 1.7 s after the promotion. It was not traced.

## Details for operators

These add to [the manual](../docs/patroni.md).

- `acks: quorum` needs strict mode, since a lone primary otherwise acknowledges writes. After a promotion, the shard is treated as `acks: primary` until Patroni has chosen a synchronous replica.
- Patroni drops [the slot that names the cluster](../docs/operations.md#a-second-cluster) when it restarts a server, and nodes put it back in about a second. Do not set `ignore_slots` for it: only `type: physical` would match, which also keeps departed members' slots.
- Patroni 3.0.2 has undone a failover on a recent etcd too, after its primary was paused past the `ttl`.
- A server that only starts as a primary may have been deposed. The callback admits it if the file's `patroni` addresses say that it is the leader or, under `members`, if the record names it.
- Patroni promotes a crashed primary again. A superuser's set-up leaves a mark on the disk, with which that server admits itself. It needs the callback after a recursive `chown`, such as Kubernetes' `fsGroup`, with a new host name, port or path, and in [a few other cases](interlock-sql.md#the-disks-mark). `freshet doctor` warns of a mark that would not work.
- A replica that is both added and promoted while no node runs needs a node to start. One that is promoted before it was added, and that no other member follows, needs `freshet promoted`.
- If a listed Patroni is down when a shard is new, its record is doubted, or a node without etcd starts, reads are refused until `freshet promoted`.
- If the only member left had been removed before the nodes restarted, list it under `members`, reload, and go back to `patroni`.
- Nodes ask Patroni every 2 s. Narrowing `patroni.hosts` removes no member.
- A member is removed once Patroni has dropped it, it is silent, and no commit can wait for it. The last replica stays listed, and so does one that is marked out. A mark stays with the member's name at any address, until `freshet member in`. `freshet status` says what holds a change up.
