# Watches

Most of a ride platform's reads are polls. A team that wants pushes in their place runs a second consumer of the log, and then cannot tell a quiet row from a dead stream.
So the aim was a push with the cache's own promise: within 2 s of a write, a watcher has it or has been told that it is not current.

The figures are from 32 shared cores at a load average of 50 to 200, with the run confined to 16 of them and given priority. Trust the counts and the pairs over single times.

## A repeated read under a lease

| Design | Outcome |
|---|---|
| Push what the feed names, with a heartbeat | Wrong. A late stream, a commit that arrives as a filter, a dropped table and a failover all change rows that the feed does not name. It is the planted flaw `watch-round`, which the simulator and the bench both catch. |
| Invalidate, and let the client read | A round trip more, and a lost message is silence. Not built. |
| **Repeat a session read twice a second, and let the feed only hurry it** | Chosen. Every value passes the same door as any read, so watches needed no rule about timelines, moves or tickets. |

A set's lease is the earliest end of its watches' answers, and the client counts it from when it sent the call. The node compares values, not positions: a quick keyed hash in each round,
and 128 bits of SHA-256 on the wire, since a writer who could choose two rows with one digest could hide a change.

One goroutine does all of a node's watches, a fraction of a millisecond at a time. The feed's loop only hashes the changed keys, and only while something is watched.

## One late shard

A prototype gave each watch with under a second left a deadline of its own, which every client would have had to time. Here the node takes such a watch from under the lease.
A client may let it use up the last lease that covered it. The same rule hides a refill, a moved slot and a lost connection, and a simple client can ignore it.

That alone would fail a shard whose stream is steadily 1.5 s late: its entries still answer, so nothing asks a scout or the origin, but never for long enough.
So a read can now say how long its answer must last (`Lasts`), which only makes `Satisfy` stricter. A fill is exempt, or a late replica would be asked again and again.

The first version had a bug that reading found: a reply could cover a watch and then refuse it, and the watch inherited a lease that had never been for it.

While streams and scouts were 5 s late, 50,000 watches of that shard spent the rest of its origin limit, and up to 45,000 of them were not current. No other read was refused.

## Telling a crowd

I expected the node to be the limit. It was the client.

| Change | Before | After |
|---|---|---|
| Take news under a read lock, format errors late, and end leases 4 µs sooner for each watch | 43,000 watchers lapsed at once at a load average of 146, and 51 were told after the bound | 45,000 lapsed, and none was told late; but the machine was calmer too |
| Wake a crowd 64 at a time, yielding between | After a node's death its 333,000 watchers filled Go's run queue. The other nodes' replies waited behind them, 659,000 lapsed, and that lasted 3.2 s (one run of two) | 333,000 lapsed, for 1.2 s |

The three parts of the first row were not measured apart. A process that stalls still hears late, and the bench counts that. Two runs of a million had one such violation each, in warm-up:
one when the bench's own progress line was 0.7 s late, and one while it started a million goroutines within 4 s. Those queued for the lock that replies and ticks need, and now pass a door first.
Both causes are inferred from the timing. A third was [shown later](bugs/watch-crowd.md), and the read lock and the yields of this table proved to be [two more](bugs/late-watchers.md).
The bench's first million `context.WithTimeout`s also took a core in Go's timer heaps, so it arms only those that will fire.

## The feed's tick

A wake-up was mostly the wait for the feed's [20 ms tick](feed.md#the-tick): 40,000 watchers had the same p50 as a million. So a node with watches asks its keepers for a tick of 10 ms.
Three alternating runs, with 40,000 watchers, 4 shards, 3 nodes and 2,500 writes a second:

| Tick | Wake-up p50, ms | p99, ms | Cores a node | PostgreSQL's probes, cores |
|---|---|---|---|---|
| 20 ms | 15.9, 17.5, 16.1 | 40, 43, 40 | 0.16, 0.15, 0.18 | 0.16, 0.16, 0.18 |
| 10 ms | 9.7, 10.4, 9.3 | 22, 23, 22 | 0.22, 0.21, 0.19 | 0.24, 0.20, 0.20 |

At first one watch did that for all of its node's shards. Now only a shard on which a watch has hit in the last 3 s pays. Commit 31c254c4 has the other design.

## A million

`freshet bench workloads/watches.yaml --shards 4 --nodes 3 --copies all --apps 8`:

| Code | Cores a node | Wake-up p50, p99 | After a node's death | Violations |
|---|---|---|---|---|
| First | 0.44 | 17.9, 64 ms | All current after 1.95 s | 0 |
| The same, with fewer timers in the bench | 0.50 | 18.2, 721 ms | 4.1 s | 1 |
| A crowd is woken by degrees | 0.49 | 19.2, 106 ms | 2.1 s | 0 |
| A tick of 10 ms | 0.53 | 10.6, 49 ms | 1.2 s | 1 |
| With the door, at a load average of 200 | 0.50 | 12.1, 218 ms | 2.5 s | 0 |

The aims were half a core, 15 and 50 ms, and 3 s. No run here met them all with no violation. The p99 includes the death. In the last run 511,000 watchers lapsed, so some
leases of the surviving nodes still ended too. The cores include the feed and the keepers, which take about 0.2. The death raised origin reads in no run by more than 0.25% of the reads.
`workloads/faults/watches.yaml` passed with two copies.

With nothing watched, a hit adds one number to another, and a piece of feed loads one pointer. In five alternating runs of `BenchmarkBatchOfHits` and `BenchmarkApply`, the medians
were 104 ns a hit before and 106 after (91 to 114, and 89 to 132), and 1,415 ns a change before and 1,352 after.

## Half a core

On an idle machine of 32 cores, the million took 0.66 to 0.70 cores a node. Rounds were 60% of that: 667,000 reads a second, each of an entry at a random place in memory.

The rules of a hit take about 40 ns, and to read the watches in order takes 160 bytes each. So the roofline of a round is about 50 ns a watch, or 0.03 cores. A look-up cannot come near it:
one prefetch of a record's first two lines took 140 ns, presumably to find its page under two levels of page tables. So a round had to do without look-ups.

These are from `BenchmarkRoundOfWatches`, with priority on a machine at a load average of 85 to 195, in three alternating runs. Rounds took 419 to 515 ns before.

| Change | ns a watch |
|---|---|
| Prefetch the watches and their keys | 409, 441, 483: no gain |
| Also: count each partition's writes, and read no row whose count is the same (75d103e2, dropped) | 226, 227, 237 |
| In place of that: keep the entry's `Meta` as a *sighting*, and look it up in one round of 4 | 158, 186, 189 |
| **In one round of 16, or when eviction passes it** | 79, 90, 107 |

A sighting is judged by the same rules as a hit, and holds while a count of changes stays the same. Keys share 1,024 counts a partition, which only `Update` and removal raise, so it needs no argument about positions.
A node with no watches has no counts. Look-ups now serve only to count uses. A watched entry would have had less credit against eviction than before, as a test showed, so a sighting is given only of an entry with all its credit, and ends when that loses one.

On the idle machine, with 20 s measured and a death at 14 s, the third row took a node from 0.70, 0.72 and 0.70 cores to 0.58, 0.55 and 0.55. Wake-ups had a p50 of 10 ms on both sides, and a p99 of 49 to 56 ms before and 43 to 56 after.
The last row took [0.60, 0.54 and 0.53](figures-0.6.md#watches) in the whole workload, on a busier host, so half a core is missed. The crowded machine gave 0.40 for both rows, and 0.44 to 0.55 before, but its runs fell behind and do not compare. What remains is mostly not the watches': the feed and probes at a tick of 10 ms, the system calls of replies, and collections of the watches' heap.

A watch is now charged 272 bytes and its key, where it was 224, so a node has room for a sixth fewer. While writes reach most counts between two rounds, which should take about 100,000 a second on this node, a round costs what it did.

## Left out

- Watches do not move back to a node that has returned. New ones spread evenly.
- A node's room for watches is [fixed when it starts](bugs/watch-memory.md).
- A node does not forward a Redis client's watch of a key that it lacks. It names a holder.
- A set's name is the client's secret only by being random. A repeated or foreign call ends the set, so a clash costs time and not a change.
