# What following the store costs

**Problem.** With a copy of every row on each of 20 nodes, every commit is sent, decoded and applied 20 times. In a first trial at Tramline's
size that doubled the nodes' cost with no reads at all: decoding with `gob` took 26% of their time, and a keeper fed each node every 3 ms. A feed also
could not pass 40 MB/s. The *feed* is what a shard's keeper sends a node; a read that needs more of it *hurries* the keeper with a poll.

## Encoding

| Option | Verdict |
| --- | --- |
| Keep `gob` | It allocates each commit, change, key and row at every node. |
| Write an encoder for each message | Fastest, but the messages change often, and a forgotten field is a wrong answer. |
| Protocol Buffers or the like | A second description of every type, and still objects. |
| Keep the keeper's log as bytes, and have nodes walk them | Saves the encoding as well. But the keeper rewrites commits (it sheds rows, and turns them into invalidations), and filters them by slot. |
| **Work the steps out from the Go types once, and decode a feed's changes in place** | Chosen: package `codec`. Keys and rows point into the socket's buffer, and the slices into memory that is reused. |

A piece of 16 commits of 600 bytes takes 1.3 µs to encode and 3.3 µs to decode, with 2 allocations. With `gob` both took 53 µs, and 119
(`go test -bench Feed ./internal/cluster/codec`, one run on a crowded machine). In a profile of 12 nodes with full copies, encoding was then 1.7% of their
time and decoding 4.2%. So a commit is still encoded once for each node: the log as bytes would save at most that 1.7%. Cutting the piece
anew for each node cost twice as much, and nodes that hold every slot now share one.

**A mistake.** At first everything inside a feed's commits was lent. A large commit's filter of keys had just been added there, and nodes keep it,
so the next batch overwrote it. No test failed; we found it by reading. Now a field is lent only if it says so, and race builds wipe the buffer after each batch.

Rows in a queue for another node are not counted against the queues' 48 MiB, since the log holds them anyway. That is not quite so under overload: rows that
the log has shed stay in memory until they are sent, up to 4 MiB for each shard and position that nodes are at.

A commit of many megabytes is encoded a frame at a time, as the socket takes it. Encoded whole, it would be in memory once for each node.

## The tick

Unless a read waits, every keeper of a node now reads its stream, probes once and feeds on the same multiple of 20 ms, and a peer gets one packet. A
waiting read asks, and waits for no tick. A quiet shard's commit goes at once.

With no reads, 8 shards that each take 625 updates a second, and 20 nodes; median and range of four alternating runs on 32 virtual cores:

| | c2c423e, with two copies | 034dcb5, with twenty | Ratio; aim |
| --- | --- | --- | --- |
| Nodes, cores | 2.83 (2.50 to 2.88) | 2.68 (2.59 to 2.92) | 0.95; 0.7 |
| PostgreSQL's probes, cores | 1.46 (1.36 to 1.52) | 0.39 (0.37 to 0.40) | 0.27; 0.25 |
| PostgreSQL's streams, cores | 1.03 (1.00 to 1.15) | 1.06 (1.03 to 1.09) | 1.03; 1.1 |
| A commit shows on every holder, p99 (4 shards, 4 nodes; `test/visible`) | 11 ms (10 to 12) | 27 ms (26 to 27) | The aim was 30 ms |

So ten times the copies cost the nodes no more, but the aim for them is missed. Idle, a node took about 0.05 cores, or 1 of the 2.7, and most of the rest
is system calls and wake-ups rather than rows. The probes' figure includes their own savings.

The tick by itself was measured against the same code with a tick of 3 ms, in three rounds. The host starved two of them, and they show nothing: 4.7 and 5.2 cores with
the tick, and 6.1 and 4.8 without. In the third it took the nodes from 3.9 cores to 2.4, and the probes from 0.77 to 0.34. A commit then showed after 42 ms at p99
on 20 nodes, against 21. A commit whose probe came late waited for a second tick, and now does not. The codec was measured alone only in the benchmark above.

## Fewer wake-ups

The [changes made for the main job](node-cpu.md#the-main-job-got-dearer-and-then-cheaper) help here too. Between ticks a node is idle, so each tick woke Go's monitor thread, and each poll set a needless timer. The same shape:

| Cores, in two pairs of runs on two machines | c2c423e, with two copies | Now, with twenty | Ratio; aim |
| --- | --- | --- | --- |
| Nodes | 2.80, 2.80 | 1.87, 1.81 | 0.66; 0.7 |
| Threads put to sleep, a second | 31,600, 31,200 | 16,700, 16,500 | |
| PostgreSQL's probes | 1.46, from above | 0.33, 0.31 | 0.22; 0.25 |
| PostgreSQL's streams | 1.03, from above | 0.97, 0.97 | 0.94; 1.1 |

In a profile, sleeping and scheduling take 33%, applying changes 14%, sending 13%, receiving and decoding 14%, probes 5% and streams 5%. A node still wakes about 17 times in each tick,
because the keepers' packets do not arrive together. Under reads it is awake anyway.

## A heavy feed

A node was sent 4 MiB between two polls, which are 100 ms apart. Now it polls after each megabyte that it has applied, and the keeper counts what is not
yet applied. On one shard and two nodes, with `pgbench` updating rows of 8 KB (single runs, on a crowded machine):

| Rows a second | Before | After |
| --- | --- | --- |
| 6,000 | Stale in 19 of 20 looks; the horizon fell 11 s behind | Never stale; the oldest horizon was 106 ms |
| 41,000, all that PostgreSQL gave of 60,000 | | Never stale; 467 ms |

`workloads/large-rows.yaml` has the bytes of the first load, in fewer and larger rows. It absorbs 99.96% of reads, and did 97.2% before.

## A slow network

All of that had been tried on one machine. On separate ones, with round trips of 7 to 23 ms under load, a quarter of Tramline's load collapsed: a node sent 500 MB/s, and
links fell. The simulator showed the same at 4 to 12 ms each way (`TestASlowNetworkIsNotSentAFeedTwice`).

| Cause | Remedy | Commits sent for each one needed |
| --- | --- | --- |
| A poll to the keeper that a node did not follow started its feed over from the node's position. Everything under way was sent again, for every poll, so delay fed on itself. | | 9 to 22 |
| A round trip was timed to the keeper's next message of any kind, and a followed keeper sends all the time. So it seemed near, and reads turned to the other keeper and to the origin too soon. | A keeper goes back only when the node has seen a gap. A report names the poll that it answers, and patience grows with that time. | 1.2 to 1.5 |
| One slow read made all ask both keepers for half a second. | It takes three in a row. | 1.05 to 1.14 |

With the first remedies the same cluster passed, with nothing refused after its warm-up.

## The rules in short

These add to [the architecture](../docs/architecture.md#keeping-entries-right).

- A node dates a proof by its own last message that the keeper had when the probes left, so no clocks are compared.
- So that no list shows half of a commit, a node applies all of a commit's edits at once, and only to a list that has exactly the earlier commits.
- If a transaction changes millions of rows, nodes get a Bloom filter of its keys, and drop what matches.
- If a node's link cannot carry the changed rows, the feed goes ahead of fills. If it still falls 0.9 s behind, it has only keys until the node has caught up.
- A proof that is newer than the read satisfies any token, even one whose position will never come.
- Two nodes, the *reserves*, stand in for a shard's keepers when those have no proofs.
