# How does a keeper know that no other server is the primary?

## The problem

Under `acks: primary` a proof is the primary's position. It is worth nothing if another server has been promoted, and the old primary cannot tell.
At 127bfb3 keepers worked this out from outside. Every listed member had to answer, or be marked out by an operator. A *census* matched replication
connections to members by name, slot and timing, to notice that an unlisted standby had left. *Hearsay* carried sightings of second primaries between keepers.

It did not converge. Six known ways to a stale read were left (K1, UQ2, UP1, UN1, UK1, TL1), and a seventh was found later (a marked member that is promoted and then
restarts in recovery). Nine more known issues were healthy shards that the census refused. And one dead replica stopped a shard until a person acted.

No rule can do better from outside. Keepers see the same when (a) replica B is dead, and when (b) B is cut off from them and has been promoted.
To serve in (a), B must not acknowledge in (b). B sees the same in (b) as when (c) everything else is dead. So a promoted server has to wait for the cache.

## Options

| Option | Verdict |
| --- | --- |
| Go on patching the census | Each of its last fixes bred another case. |
| Require a named slot for each standby, and take the slots as the roll | Smaller, but a dead member still needs an operator, and a member that is cut off looks dead. |
| Believe Patroni's leader key | One manager only, and it misses a promotion by hand. |
| A trigger that opens once a replica follows, or after some seconds | Needs no node, but an unlisted copy passes both tests. |
| **A trigger that opens once a record in etcd names the server** | Chosen. Every physical copy inherits it, so it covers servers that nobody knows of. |

The price is that a failover's writes need a node and etcd, or the callback. [interlock-sql](interlock-sql.md) has the database's side, and [record](record.md) etcd's.

## The keeper's rules, and what shaped them

**All decisions are in the keeper.** etcd only offers a linearizable read and a compare-and-swap, so the simulator runs the real naming, sealing and excusing
against a model of those two. The rest of the cluster's logic (leases, rosters, editions) is still tested only against a real etcd.

**A seal, with a list of the members that lack it.** The first design sealed a shard once all members showed the same triggers. That has no answer for a member which is marked out
during the set-up and marked in while it is silent. A list of the members that *have* shown the seal would stop a shard whenever a replica that is still being built is added.
So the record lists those that were there and have not shown it. A member that is added later is trusted as an unlisted standby is.

**A replica is excused at once, and a primary only once it is silent.** Reads of the record flow all the time while one member is dead. If they spoke for any late member, a live
old primary that was a millisecond slow would be passed over after a mistaken promotion, with its writes in plain sight. So a member that last answered as a primary
is awaited until its probe fails or is half a second old.

**Two kinds of rival.** A deposed primary that answers with commits past the fork stops proofs, but only while it answers. Recording that would need an operator
whenever a frozen primary woke and was then killed. One that commits *after* the naming goes into the record, and binds keepers that cannot reach it. So does a replica that gains
such log. That test first went by the replica's received position, which is wrong: one that follows the new primary and replays late still shows the old timeline. It goes by the replayed one.
The first kind was later dropped, [since it stopped a shard whenever a frozen zone woke](zones.md).

**Only a new promotion replaces a silent primary.** The first rule named any member whose timeline was not yet admitted, once the named one had been silent for a second, and remembered one discarded history.
A tester (a model) and the simulator broke that four ways, each with stale reads: the loser of two simultaneous promotions was named days later, at a plain restart of the winner; so was the first of two undone failovers;
a deposed primary was named while Patroni restarted the real one as a standby; and a rival with the same history passed for the named server at a new address.
All four took "not admitted" or "descends from the record" for "has just been promoted". So the record now lists the primaries that have lost, and those come back only by the operator's word, or when the named member is seen to follow them.

**A promotion that takes no writes is not the shard's history.** At first the highest timeline won, as before. A replica that was split off then gave its timeline to a keeper that still listed it, and sessions got a false `LOST`.
Ignoring such a member gave a stale read in turn, through `COMMIT PREPARED`. It is now ignored on a sealed shard, and stops proofs on any other.
That holds under a doubted record too. It did not at first, since naming went by the history that the keeper had adopted; it now goes by the one that it would adopt.

**Doubles.** Two servers that are promoted at one position show the same history and have different logs. A replica that was verified before the failover could follow the wrong one, and its rows passed for the primary's.
So a replica that shows a new history counts again only once the primary shows its connection.
A double that had lost once passed for the primary while the named one restarted as a standby, if the record was ordered or doubted just then. It no longer does.

**Mistakes of the first version that cost only time.** A keeper closed its stream when its source was promoted, since that is off the history until it is named. With no scout, two failovers of three then dropped the shard's entries.
And a deposed primary of a quorum counted as a rival: after a cut healed it still listed its standbys, and ended transactions that nobody acknowledged. Standbys that answer from a later timeline no longer count for it.

**No record, or a doubted one.** The first rule needed an answer from every member. That held up writes for good after a failover with a restart of a lone node. But a member that
has just been promoted would be named beside a silent one whatever the lost record said, so it is named here too. Reads still wait for the silent member, which has not been seen with the seal.

**The origin limit.** A majority of locks would let fills go on through a failover with no pause, but does nothing for a shard of two members. The named primary's lock alone does, and it
meets the rule that needs all locks, so both can be in use at once. It is believed for 0.4 s after a *read* of the record, and never after a proof: a keeper with old settings can get proofs from its own members for ever.

**Marked members.** They are never admitted, so the patience and early reports by which proofs waited for them went. One that is seen to take writes anyway, with no interlock or admitted by hand, still stops proofs.
At first it did so only while it answered. Replaying the deleted tests' histories showed stale reads once it fell silent or restarted as a standby. It is now a rival on record, which its mark does not settle.

## What it gained

`freshet bench workloads/faults/unattended.yaml --shards 4 --nodes 4 --scale 1 --async`, on 32 vCPUs, three runs of each commit in turn. No run had a violation.

| `lost_s` | 127bfb3 | bb82305 |
| --- | --- | --- |
| A replica is dead for 5 s | 4.57, 4.38, 4.37 | 0.077, 0.059, 0.049 |
| The primary crashes, and is replaced after 3 s | 8.14 in each, and refused until the end | 1.45, 1.48, 1.34 |

Hits last 1.9 s into the 3 s wait, so 1.1 s of the second row is the wait for the promotion. A tester (a model) timed the steps from the promotion, on a machine at a load of 160 to 220, as the worst of three runs:
the first write took 0.04 to 0.12 s, hits were back in 0.07 to 0.13 s, and misses in 0.51 to 0.59 s, of which 0.48 is the handover of the origin limit. Two switchovers under Patroni took 1.8 and 2.0 s for misses,
and a frozen etcd leader held the first write for 0.8 to 2 s.

## Left open

A promotion that no keeper had seen used to count as new when one first did. [old-promotion](bugs/old-promotion.md) has the rule that replaced that, and the one history that is left.

A `LOST` with no write lost is still possible where no stream ran: see [unnamed-timeline](bugs/unnamed-timeline.md).

## Servers that are not admitted unasked

These are the exact rules behind [admission](../docs/interlock.md#admission).

- A node admits a primary by taking an advisory lock there. The first writer sees the lock, and stores the admission. A repeated set-up admits nothing.
- Nodes do not admit what may be a side copy. That is a server whose old primary went on committing for over 2 s after the promotion, or one that was unlisted or out of reach
  for that long while the old primary took writes, unless they saw that stop before the promotion. It is admitted once the old primary or one of its replicas follows it, once it is the only member that is not marked out, or by `freshet promoted`.
- A server that never reached the old primary's timeline, such as a replica that missed the last failover, needs `freshet promoted`. It does not once the old primary follows it, or if it is the only member in service.
- An admission holds for one data directory, as told by `backup_label.old`. It holds for one host name and port, unless the very same directory is started again with no reboot of its machine.
- A set-up without a superuser goes by the port, its slot, and the last three IP addresses at which writers reached the server.
  After a restart, writes wait until a writer comes by one of those, or a node admits the server. Any host has a Unix socket, loopback and link-local addresses, so **if all writers use those, as through a local pooler, each restart needs a node.**
  If that role lacks `REPLICATION`, or Patroni has dropped the slot, a primary with replicas needs a node once after each crash, and after a restart that follows a `VACUUM FULL` of Freshet's tables.
