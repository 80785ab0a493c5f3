# How does etcd hold the name of a shard's primary?

## The problem

[The interlock](interlock.md) needs one record for each shard, with a linearizable read and a compare-and-swap. Until then etcd was off every read's path, and held only
what changes seldom. Now strict reads and misses wait for it while any member is silent, and a failover's first write waits for it. A lost zone brings both at once,
for a third of all shards, and takes one of etcd's three servers with it.

## Keeping it apart from the edition

Every other change raises the cluster's *edition*, by which nodes notice that etcd has lost data. That makes each node copy its records, and follow a new view: placement, cache, keepers.
A record has its own count instead, and a view that differs only in records goes straight to the keepers, on a goroutine that has no chores.

The keys are in a new directory, `primaries/`, which the release before takes for another cluster's and ignores. Under `past/` it would have failed to decode them, and not started.
A shard that is added gets the stamp of that change in its key. Deleting a removed shard's key was rejected, since a node that had missed the removal would write it back.

## The read

| Option | Verdict |
| --- | --- |
| Trust the watch | Wrong: it can be late. |
| Get each waiting shard's key | etcd allows 128 operations, and the reply grows with the shards. |
| One comparison over the directory | The request is small, but etcd visits every key. |
| **Get two keys: one that is written with any record, and one with any setting** | Chosen. If the node's copy has the same revisions of both, it is current for every shard. If not, the read waits for the watch. |

Only the last was built. With 640 shards and three etcd 3.7.4 servers on one busy machine, a read took 2.0 to 2.4 ms (median), and a write 3.3 to 3.8 ms (mean of 640).

## A frozen server of etcd

etcd's client asks its servers in turn, and gives one up only after 12 s. One follower was stopped with `SIGSTOP` for 5 s, while a node read in a loop, 6 ms apart. Three runs each:

| Design | Failed reads | Longest time without a read | Time spent in reads of over 10 ms | A write at the end |
| --- | --- | --- | --- | --- |
| The client as it is | 3 of 6 to 8 | 2.0 s | All of it | 1.7 s, and twice failed after 2 s |
| A slow read is sent again | 0 of about 380 | 22 to 28 ms | 2.1 to 2.2 s | 3 ms, and once failed after 2 s |
| **And the node then calls the roll, and keeps to the servers that answer** | 0 of about 540 | 26 to 35 ms | 0.08 to 0.15 s | 3 to 5 ms |

Sending again is not enough: every third read still goes to the frozen server first, and writes and the watch cannot be sent twice.
When the *leader* was frozen, no read succeeded for 1.0, 1.3 and 1.4 s, and one failed each time. That is etcd's election, which only its own `--election-timeout` shortens.
The first version read all records again when the watch was 100 ms late. That would add load just when etcd is slow, so it is 500 ms, and the roll call restarts the watch by itself.

## A record that etcd has lost

A node never believes a lower count than it has seen, and writes its own back. Counts alone were not enough:

1. Records 4 and 5 are written, and etcd is restored to 3.
2. `freshet promoted` writes a new 4 through etcd, and the callback admits that server.
3. A node that had the old 5 writes it back, and names a server that is no longer the primary.

So a stored record also has a *line*, which begins anew whenever its writer cannot know that it had the latest: an order, a doubt, or a first record. Within a line the higher count is written back.
Across lines it is written back doubted, and the keepers must then hear every member.

With no node running, the [vigil](bugs/TF6.md) shows that etcd may have been restored, and a starting node doubts every record. A plain restart looks the same, but costs nothing if all members answer.
A node that starts beside others waits up to 4 s for them to vouch, except before a cluster's first vigil, where every second node of a new cluster would have waited.

**Doubted marks still stop the cluster.** It seemed that the interlock had made a returning mark harmless, since a marked member is never admitted. But the record returns with it:
y was marked in, promoted and admitted after the snapshot, and is out of reach; the old primary still runs. All members *in service* then answer, which ends the record's doubt.
A rule that marked members must answer too would do, but marks are now rare, and it was not worth a new case in the proof.

## What is left

- A node vouches for what it has seen. If the only nodes that saw a record die, and etcd is restored to before it, one that was cut off meanwhile believes the older record.
- `freshet promoted` is believed. The callback gives up 10 s after the promotion, or after a pause that long, because Patroni's leader key may have passed on. A pause within the command itself is left to Patroni's watchdog.
- An order does not renew the vigil, which takes 3 s. So after etcd has restarted with no node running, the next node doubts the callback's record too.
