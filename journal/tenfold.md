# A node for ten times the feed

**Problem.** One node of twenty should follow 640 shards and 400,000 changes a second on 3 cores, with horizons under 0.5 s.
[On paper](ten-times.md) the first wall was its one thread. No machine of ours can run such a cluster, so nobody knew.

Figures are from 16 cores of a virtual Xeon whose other 16 were overloaded. The same build differs by a fifth between runs.

## The benchmark

`internal/lab/tenfold` runs one whole node among hollow ones, over a synthetic store. Reads and writes are uneven, a fifth of the cold reads repeat a key,
half of the batches carry a token, and every answer is checked for its bytes, its version and its age. The node's only seam is `node.Rig`.

| Choice | Why |
| --- | --- |
| The store's head is a counter in shared memory, and not a function of the wall clock. | A process that heard late of a new rate would have had another store, and the check would blame the node. |
| Hollow nodes follow the whole node's shards with their real caches, and are given no rows. | Made-up polls would have to track every change of the protocol. |
| Only the whole node's shards have two keepers, unless `-partners` is set. | With all, the hollow nodes took 9 cores for the changes alone, and now 6 to 7. The whole node is spared about a tenth of its reports. |
| It spins for PostgreSQL's round trips, and prints that apart. | Those costs are measured elsewhere, and no change here can lower them. |

**On 16 cores the hollow nodes are full at 210,000 misses a second,** so that stage measures them. It needs 32.

Two mistakes of the rig cost runs. With a log that never moved, a lone keeper never trusted its replica. And a client thread with no rate drew a gap of many seconds, and kept it into the next stage.

## Where the time goes

At 580499d5, 400,000 changes a second took 2.1 to 2.5 cores. The first wall was not the changes, but the misses beside them: horizons reached 3 s, and the collector ran six times a second.

| Work, with no misses | Cores |
| --- | --- |
| Storing changes: waiting for the rows' memory, and copying | 0.55 |
| Decoding; encoding | 0.30; 0.11 |
| Reading and writing sockets | 0.21 |
| Spun for PostgreSQL | 0.21 |
| The collector and its barriers | 0.20 |
| The keepers' steps, of which building reports is half | 0.26 |
| A report's rules and its new view | 0.21 |

## A tick by the peer

The plan was one frame for each peer, with the rest of a report sent only when it changes. A peer already gets one packet for a tick, so what is left to save is the work on each of 38,000 reports a second.

| Option | Gain | Verdict |
| --- | --- | --- |
| Send only the fields that differ from the last report on the connection (29c24a79, `BenchmarkTick`) | Encoding and decoding take 1.4 to 2.2 µs for 2.9 to 3.6, and 164 bytes for 344. That is 0.08 cores, and 2.5% of the feed's bytes. | Dropped. It needs state on each connection, and a second format beside release 0.5's. The trial also flatters it, since its `Source` never changes. |
| Send only a position and commits, and skip the report's rules | At most 0.3 cores, by the profile | Not built. The rules that find rollbacks read the primary's latest word beside each piece, and that changes with every probe. |
| Encode a commit once for all nodes | Under 0.05 cores, by the profile. Each node's copy of the row remains. | Not built |
| **Keep whole reports, and make them cheaper** | See below | Chosen. The bytes are unchanged, and no message depends on an earlier one. |

| Change | Its own gain |
| --- | --- |
| Varints are read and written a word at a time, and reports and polls are decoded in place. | A report with 16 commits is decoded in 3.9 µs for 6.0 to 6.4. Encoding gained nothing. |
| A keeper's step works a report out once for all nodes, and passes over those that have everything. | In the profile, its feeding fell from 0.18 cores to 0.09. |
| Over 128 shards are polled in ten turns. | 128 polls leave at once, and not 1,280. It saves no CPU time. |

**Together these could not be told from noise** in the node's cores: 2.14 against 2.07, in one pair. The guess that reports were a large share was wrong.

## Logs and heap

The logs shared 48 MiB, which is 1.4 s of rows for 64 kept shards. Now each shard past 64 takes 3 MiB out of `memory`, up to an eighth. Half is for the logs, and half is the collector's slack.

| Option | Why not |
| --- | --- |
| More than the 300 MB beside `memory` | A container that was sized by the manual would be killed. |
| Borrow what rows have not used | Cold rows fill any memory in the end, and the logs would shrink just when the node is in full use. |
| Go by the shards that the node keeps | That changes with the cluster, and the rows' memory is divided once. So the rule assumes 20 nodes. |

A stream with a backlog can fill its share between two probes, and was then ended, with its log. Now it waits for the probe, for up to 250 ms at a time.

Three alternating runs, with the same commit less all changes of this page:

| | Without | With |
| --- | --- | --- |
| Nearly idle, cores | 0.55, 0.61, 0.60 | 0.60, 0.56, 0.64 |
| 400,000 changes, cores | 1.84, 2.11, 2.20 | 1.81, 1.94, 1.93 |
| Their oldest horizon, ms | 493, 619, 592 | 383, 414, 454 |
| Collections a second | 3.7 to 4.0 | 0.3 |
| With 210,000 misses and full hollow nodes: the oldest horizon, s | 2.7, 2.2, 3.3 | 1.1, 1.8, 2.4 |
| Reads refused in 3 s of that | 2,381, 2,482, 5,485 | 0, 757, 1,158 |

With 100,000 misses, which the hollow nodes can carry, the node took 2.66 cores, and its oldest horizon was 488 ms.

**A pause** of 10 s, at half the size with as many shards kept, cost all 320 shards their entries, and the node was not fresh 12 s later. Now it drops none, and is fresh within 2 s. These are single runs.

**A surge** of 600,000 commits a second for each node's keepers is more than the rig's nodes can take. After 6 s of it, all shards were fresh again within 11 s, and nearly all had dropped their entries.
Without these changes that took 6 to 9 s: a stream that is ended starts again at the head, where one that waits works its backlog off. We could not make either build stay behind for good.
The last shards seem to wait out the 8 s that a node allows for a scout, of which the rig has none. That was not shown.

## A full link

At the real size, on links of 185 MB/s, fills delayed the feed past the bound, and every read became a miss that added fills.

| Change | Gain |
| --- | --- |
| Fills and copies get a ninth of a full link, and not half. | 1 MB of feed waits behind 128 KB of them, and not 1 MB. This is a count. |
| The kernel holds 256 KB of unsent bytes (`TCP_NOTSENT_LOWAT`), and not megabytes. | Not measured: one machine has no narrow link. |
| A node that is 0.9 s behind on a congested link is sent keys alone, until it is within 0.3 s. After a pause it has about as long to catch up with rows as it was away. | In the simulator, on a link that carries three quarters of the rows, it stays fresh. Before, it passed the bound within 6 s. |

The first form of that rule failed its test. Only the keeper that a node followed judged it, so late reads turned to the other keeper, which sent the rows again.
It also went by lateness alone, and would have cost entries while a node waited for a failover.

## The larger fleet

One node of 32 with two copies, 128 shards and 200,000 changes a second held 13.5 million of 300 million rows in 9.5 GB. 5,000 clients connected in 0.3 s.
It took 0.41 cores for the changes, and 1.94 with 311,000 reads a second and 100,000 misses on all nodes. Its oldest horizon was 0.3 s, and no answer was wrong. The two client threads sent 28 ms late at p99, so that run says nothing of latency. [Later runs](larger-fleet.md) add TLS and a restart.

## What is left

| | Measured | Target | What stands in the way |
| --- | --- | --- | --- |
| A change, on a node that keeps no shard | 2.4 µs | 1 | Storing it takes 1.3, and the rest is the socket's copy, decoding, and a twelfth of a report. |
| A million reads a second beside 400,000 changes, with no misses | 4.0 to 4.5 cores; a p99 of 100 to 140 ms | 5; 1 ms | The hollow nodes were nearly full, and the clients sent 9 to 14 ms late. At half the feed the p99 was 30 to 44 ms. |
| 640 shards that commit ten times a second | 0.6 cores, or 0.23 if it keeps none | 0.2 | Its 64 keepers answer 6,400 polls and make 2,000 probes a second. No part is over a sixth. |

A change's row was already prefetched. In a loop that only stores uneven changes among 2 million rows, one takes 1.2 µs with no prefetch, 0.84 with that of its header, and 0.71 with today's.
Fetching each row's body one change ahead gave 0.62. That is 4% of a change's whole cost, and was not kept. So on this machine the limit is nearer 0.6 µs than 0.4.

In `tramline.yaml` the work of this page is about a sixth of the nodes' time: the codec 5.5%, peers' sockets 4%, reports and changes 4%, and feeding 1%. So it cannot bring them to 0.6 of release 0.5's.
In two pairs of short runs they took 17.9 and 16.3 s with these changes, and 16.3 and 17.9 without.

### The hits' tail beside a heavy feed

A heavy feed leaves the node's loop for a goroutine for each peer, and a tick's burst can then take every processor. On one machine all peers tick at the same instant, which makes that worse.
16147436 lets only a third of the processors handle peers' batches at once. These are three alternating runs at half the feed, with 500,000 reads a second on six cores:

| | Unbounded | Bounded |
| --- | --- | --- |
| Hits' p50, µs | 1,015, 511, 547 | 321, 311, 465 |
| Hits' p99, ms | 47, 41, 20 | 12, 15, 20 |
| Cores | 3.12, 3.63, 3.59 | 3.80, 3.89, 3.70 |

It was not kept, since it also bounds how fast a cold node takes fills, and that was not measured. It is the trial to repeat on an idle machine. Most of the tail is still unexplained.
[hit-tail](hit-tail.md) has its cause.

## A second pass

These were measured on a machine with two to four times more work than cores, so builds ran side by side.

| Change | Measured by | Before | After |
| --- | --- | --- | --- |
| A row that has grown keeps its cell. Freeing that read the records of the cells behind it. | `BenchmarkFeed` in `cache/memory`, ns | 695, 649 | 597, 536 |
| An index grows from its cells, whose keys can be fetched together. | `BenchmarkColdFills`, ns | 1,137, 1,075 | 908, 929 |
| A varint of one byte, and an empty slice, are read without the general code. | Decoding 16 commits, median ns | 2,897 | 1,873 |
| Those three together | The rig's change, with `-nodes 4 -shards 320 -changes 200000 -keeper=false`, µs | 1.96, 2.05 | 1.66, 1.87 |
| A key's slot is worked out four bytes at a time. A fill needs it two or three times. | `BenchmarkSlotOf`, ns | 58 | 25 |
| A loop without clients waits in one `epoll_wait`, and no loop reads its bell. | System calls for a packet; for a posted job, by the code | 3; 3 | 2; 2 |

A shortened `tramline.yaml` ran side by side with and without the last two, and [the clients' own processors](hit-tail.md). The nodes took 12.3, 14.5, 11.6 and 12.5 s for 12.9, 13.9, 12.3 and 12.9.
Absorption was within 0.06 points. The cold start took 5, 7, 6 and 5 s for 6, 6, 5 and 5, and the misses' p99 was 52, 95, 49 and 85 ms for 51, 93, 42 and 62.

| Tried and left | Result |
| --- | --- |
| A prefetch that knows each write's size and place (08b720ad) | 677 and 563 ns, against 597 and 536 |
| Fetching a shard's state one report ahead (d80327d8) | 1.73 and 1.79 µs a change, against 1.66 and 1.87 |
| Faulting pages in 64 KB at a time; as huge pages | In a loop of C, 4 KB take 1.2 and 0.45 µs for 1.7. That is 0.1 and 0.2 µs of a fill, and the second leaves 1 MB unused in each partition. Not built. |

| Aim | Roofline | Now | What stands in the way |
| --- | --- | --- | --- |
| A change in 1 µs | 0.4 | 1.7 to 1.9 | Storing takes 0.55, mostly in waits for a dozen cache lines. The rest is the socket's copy, decoding, page faults while arenas grow, and a twelfth of a report. |
| A cold fill in 3 µs | 0.4, and 0.3 for its new page | 2.0 in `BenchmarkOthersFills`, before the slot's change. The rig's 7 was not measured again. | The rig's figure includes the node's own misses. At the real size a quarter of a copy's cost is the first touch of memory. |
| 640 idle shards on 0.2 cores | 0.08 for the probes alone | About 0.6, as before | The keepers' steps are 30%, reports 12%, sockets 11%, the codec 12% and the scheduler 9%, all on cold caches. Only fewer polls would do, and those date the proofs. |
| 8 million hits a second among 30 million rows | 16 | Not measured again | [Huge pages and other prefetches](hit-path.md) gained 3% or nothing. The rig takes four minutes to load those rows, and needs 20 idle cores. |
| The nodes' time in `tramline.yaml` at 0.6 of release 0.5's | | Unchanged within the noise | Applying the feed is 5% of it, the stream 7% and the keepers' steps 10%. The kernel has a fifth, and no function of ours has 3%. |

**A surge still ends.** For 5 s the keepers of one node of four were offered 600,000 commits a second, and took 320,000. All shards were fresh 15 to 20 s later, and nearly all had dropped their entries. This was one run.
