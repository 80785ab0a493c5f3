# How do a shard's members come from Patroni?

## The problem

In a trial of an operator's week, four of the five events that stopped reads until a person acted were about members. [The interlock](interlock.md) removed the need to mark dead ones.
But a replica that Patroni added was still unlisted, so a failover to it took no writes, and one that had gone counted against a quorum.

## Where the list lives

| Option | Verdict |
| --- | --- |
| Each keeper uses its own Patroni's answer | Wrong. Tried as a mutation: in `TestAKeeperWhosePatroniOmitsTheNewPrimaryDoesNotProveTheOld` a strict read gave the old row, in both variants. |
| A key of its own for each shard | Not built. Editions, restores, former rosters and the notices to cut-off nodes would each need a second case. |
| Publish it as a reload would, with a new stamp | Not built. Every file would then be old, and a discovery during a rollout would cancel that. |
| **In the cluster's Spec, with the same stamp** | Chosen. A file's digest leaves such members out, and a file takes over the cluster's before it is judged or published. |

## What is believed

Nothing that a server can confirm. A newcomer must show the shard's system identifier, and a member that still answers is never removed.
A restored copy has the same identifier, so an answer must also list a server that the shard already has.

A newcomer that is a primary is added only if Patroni calls it the leader. The first plan also required that no listed member be a primary. But after etcd is restored, a deposed primary
may be the only one listed, and that rule would have kept the right one out for good.

A name decides whose answers make a quorum. So no server gets a synchronous standby's name if it is the primary that waits for that standby, or uses another member's slot.

`GET /cluster` has the fields that we use in the sources of 3.0.2, 4.0.4, 4.1 and 5.0, and asks for no password in any. Only 3.0.2 was run.
Its answer has no `scope`, so that is read from the server's `cluster_name`, which Patroni sets.

The set-up used to fix the number of replicas that a move waits for. Under Patroni it now counts the primary's physical slots.

## A list that no record vouches for

At first a new shard's list, a lone node's, and that in a restored etcd were taken on trust. `TestAListThatNoRecordVouchesForNeedsEveryPatroni` then got a deposed primary's row from a strict read,
both after a lone node's restart and after a restore: one Patroni was behind, and the one that knew the new primary was silent.

| Option | Verdict |
| --- | --- |
| A node does not start until every address has answered | Not built. One dead Patroni would stop all shards, a lone node could not be given `freshet promoted`, and a restored list would need a second rule. |
| Wait for a member for each of the primary's replication slots | Not built. Patroni drops a vanished member's slot, and backup tools have slots too. |
| Require `scope` | Not built. Once all addresses must agree, only a file whose addresses are all wrong gives another cluster, as it would with `members`. |
| **No proof without a believed record, and no such record until every address has confirmed the list** | Chosen. One rule covers all three cases, shard by shard, and `freshet promoted` already writes such a record. |

It costs a lone node its reads if it starts while one Patroni is down. A Patroni that has lost its DCS fails the request, or names no leader if that was emptied, and neither confirms a list.

## Measured

`go test ./test/e2e -run OperatorsWeek -v -week`: Patroni 3.0.2 with its default timeouts and no callback, three nodes built with the race detector, a crowded machine, two runs.
The figures are seconds in which reads of a warm key failed. A read that waited and was answered counts as none. No event needed a command.

| Event | `acks: primary` | `acks: quorum` |
| --- | --- | --- |
| A replica is restarted, rebuilt, stopped for 15 s, lost, or added and restarted | 0 | 0 |
| A switchover | 0 | 0 |
| The primary's machine dies, and Patroni waits out its `ttl` | 23.0, 24.8 | 0 |
| It comes back; a base backup; a column is added, retyped or generated | 0 | 0 |
| The nodes restart in turn | 0 | 0 |
| All nodes get `SIGTERM` | 0, 1.0 | 1.0, 1.0 |
| All nodes get `SIGKILL` | 5.0, 5.1 | 5.0, 5.1 |

An earlier run, of the version with the first mistake below, lost 4.0 s under `quorum` when a replica was lost. It was not traced, and losing the synchronous replica on purpose did not repeat it.

## Mistakes

- The record's system identifier has the database's oid mixed in. Compared with a server's own, it made every newcomer a stranger, and would have passed every live member for gone. Only real servers showed that.
- A password was allowed over HTTP to a loopback address, and then also went to the members' hosts, which are asked in the same way when that address fails.
- The first test of the careless history did not get a wrong answer from the mutation, because the doubting keeper still heard of the new record. It must be cut off from etcd and its peer too.
  But it was cut off over 3 s before etcd dropped the former list, and so under load the new member was never named, as the rules demand. The test now waits for that.
