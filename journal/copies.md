# More than two copies, and what happens when they do not fit

## The problem

With two holders for each slot, every client talks to every node, and at Tramline's shape nearly each read is a packet and a wake-up of
its own. The whole active set is about 2.2 GB, so each node could hold all of it, and a client could stay with one. A rough trial
that simply made every node a holder cut the packets to a sixth, and failed in two ways:

- In too little memory, origin reads rose from 20 a second to 12,600.
- A cold start pushed every fill to all 20 nodes, dropped 6 million messages, and did not settle.

## Two designs for short memory

| | Equal holders | **Owners and spare copies** |
| --- | --- | --- |
| Who is sent a fill | Every holder | The slot's first two holders, its *owners*, and whoever asked |
| A holder that misses asks | The origin | An owner (a *hop*), and then the origin |
| Eviction | Treats all entries alike | Takes other nodes' slots first |
| The operator sets `copies` too high | The origin pays | Reads take a hop |

Both were built, and commit 6bdc09d has the first. These runs have tramline.yaml on 2 shards and 8 nodes, with memory that fits two copies and little more.
Three alternating runs each, with no violation:

```sh
freshet bench tramline.yaml --shards 2 --nodes 8 --apps 8 --scale 0.25 --cache-mb 100 --copies all   # 26 s of warm-up, 8 or 10 s measured
```

| | Absorbed | Refused | Nodes' cores | p50, ms |
| --- | --- | --- | --- | --- |
| *At d1b51b6, on 6 processors, which is too few* | | | | |
| Two copies (six runs) | 98.12 to 98.67% | 0 | 1.0 to 1.1 | 0.5 to 4.5 |
| Equal holders | 78.71 to 78.97% | 8.6 to 8.9% | 2.0 to 2.3 | 7.6 to 21 |
| Owners and spare copies | 98.11 to 98.38% | 0 | 1.7 to 1.9 | 2.5 to 5.9 |
| *At 0294c05, on 10* | | | | |
| Two copies | 98.61 to 98.64% | 0 | 1.0 to 1.1 | 0.42 to 0.44 |
| Owners and spare copies | 98.60 to 98.63% | 0 | 1.7 to 1.8 | 0.79 to 1.06 |

**Choice.** Owners and spare copies, under a `copies` setting. The design first had no setting, with each node copying whatever its spare memory
allows. But a holder applies every write to its slots, whether or not it has room for them, and the table shows what that and the hops cost.
Deciding this under load needs a controller that changes the layout just when the tier is busy. So the default stays at two, `status` says
what would fit, and a wrong setting costs CPU time and never the origin.

Holders are the first so many nodes in each slot's order, rather than fixed groups that each share out the slots. A lost node then
changes one holder of each slot, and the owners are the same for any number of copies, so a reload moves nothing.

## Sending clients to the owners

The table's 1.7 times the CPU time came from clients, which stayed with one node although it lacked most rows. A node now compares the spare copies that it has with those that it
should have. If its memory is full and it has under a third, it tells its Go clients that there are two copies, and they go to the owners (`0d607da`). The layout does not change, so this needs no
agreement between nodes, moves no entry and cannot cost an origin read. It ends when the node has half. The same command, with 24 s of warm-up, in three alternating runs on 6 processors:

| | Absorbed | Nodes' cores |
| --- | --- | --- |
| Two copies | 98.46 to 98.49% | 0.99, 1.01, 1.02 |
| `all`, before | 98.40 to 98.44% | 1.75, 1.69, 1.77 |
| **`all`, after** | **98.43 to 98.48%** | **1.03, 0.99, 1.08** |

With one application and two copies, as in a file written for c2c423e, that release took 0.94, 1.06 and 1.03 cores and this one 0.96, 0.89 and 0.95. Both absorbed 98.4 to 98.5%.

The node still applies every write to its slots, and Redis clients behind a balancer still pay for hops.

## What a hop needed

- **An answer without room.** A node whose memory declines the copy still answers from it. The copy stays with the key's waiting reads, and is
  judged as a stored entry would be for as long as it passes the fence.
- **The entry's own horizon.** While a stream is late, entries live for 2 s on their fill's horizon. Without passing that on, each of 20 holders would
  fill each key. No clock is shared, so the owner subtracts the horizon's age, plus 2% for drift, from the time at which the hop was sent.
- **An owner as far on as the asker.** A read of one's own write hurries its node's feed, and not the owner's. The owner's copy then failed the fence, and the read
  went to the origin. A hop now names the position that it needs, and the owner hurries its own feed before it answers. Of about 1,100 fills in 7 s, 53 had this cause, and then none.
- **Patience.** The first version went to the origin after 3 ms for one owner and 25 ms for the other. On a machine with three times more work than
  processors it absorbed 89.3%, with the origin at its limit: the hops timed out just when the tier was busiest. Now the second owner is asked only if
  the first has answered *nothing* for 3 ms, and the origin after 250 ms. An owner that has been silent for that long is not waited for.
- **Not asking for nothing.** Once an owner has had nothing new 16 times in a row, misses [skip it](node-cpu.md#the-main-job-got-dearer-and-then-cheaper), and the node catches up every 100 ms without waiting.
  One reply with a row that the node lacked ends that. The price is up to 100 ms of needless fills after a node alone has lost entries.
- **Where a position was checked.** A primary flushes a catalog change before it shows it, so a position from a primary does not answer a token for that very position. A node knew
  this of its own feed, and not of a copy's. Three seeds in a sweep of a million found a row from before a rewrite served to the session that made it. A copy now says so, and its receiver doubts
  until its own feed has got as far. Doubting for 2 s, as after a feed, would have let nodes keep each other doubting for ever.

## A cold start

Fills go to two owners, so the guards send what they did with two copies. The other holders need to catch up, and one hop for each key
and node would be 60 million hops at Tramline's size.

| Option | Why not, or why |
| --- | --- |
| Push fills to all while the guard is not busy | A cold start is busy throughout, so it leaves the same gap. Not built. |
| Let the guard keep results for slow nodes | After a few seconds of writes nearly none would pass the fence. Not built. |
| Scan the owners again | Each owner visits all its entries once for each other node. Not built. |
| **A hop brings the owner's next 32 KB of recent fills along** | Copying goes about fifty times as fast as a node misses, and stops when it no longer does. It needs no timer and no messages of its own. |

In the simulator, `TestAColdStartFillsEachKeyOnceAndCopiesCatchUp` brings 1,000 keys to 8 nodes with one origin read each and under 200 hops, where 6,000 would be needed without it.

Catching up was not enough. With too few processors, twenty real copies took 23 to 28 s to absorb 95%, where two took 15 to 17 s and equal holders 18 to 24 s.
A first run on separate machines, with round trips of 7 to 23 ms, made about 1.3 million fills in its first 26 s, where 0.9 million should do.
`TestTwentyColdCopiesWarmAsFastAsTwo` then took a tenth of a Tramline shard through a cold start in the simulator, where processors cost nothing:

| Change | Why | Effect |
| --- | --- | --- |
| The guard adds up the weights of a key's wants | Each node sees a twentieth of a key's reads, so the hot keys did not stand out | Refusals from 33% above two copies' to level |
| A node that is level with an owner asks it once in 25 ms, while permits are scarce | In a cold start nearly every hop finds nothing, and doubles a miss's messages | 3 to 7% fewer hops. Misses are too rare at this size to show more, and it was not measured alone at Tramline's. |
| The wait for the first owner grows with the round trip | At 4 ms each way every hop went to both owners | A third fewer hops at 4 and 12 ms |
| The guard keeps a result 500 ms for holders that it did not send it to | A fill that ended between a hop and the want was made again | 3% fewer fills at 12 ms, and none at 4 |

| Delay each way | Seconds to 95%: two copies; twenty | Fills | Refusals |
| --- | --- | --- | --- |
| 0.5 ms | 13; 13 | 4,140; 4,127 | 2,477; 2,480 |
| 4 ms | 13; 13 | 4,257; 4,294 | 2,484; 2,691 |
| 12 ms | 15; 16 | 4,912; 5,242 | 3,878; 4,531 |

The 12 ms case is close to the test's limit of 1.2 times the refusals. After these changes, real nodes with enough processors (0294c05; 2 shards at scale 1,
20 nodes, 12 applications, `--cache-mb 1400`; three alternating runs):

| | Seconds to 95% | Origin reads in 26 s | Refusals | Cores once warm: nodes; generator and clients |
| --- | --- | --- | --- | --- |
| Two copies | 13, 12, 12 | 105,500 to 105,800 | 47,500 to 49,700 | 3.5 to 3.7; 5.1 to 5.3 |
| Twenty | 12, 13, 13 | 105,800 to 106,800 | 51,000 to 51,400 | 3.4 to 3.7; 3.9 to 4.0 |

The run with too few processors was not repeated.

## A join

A joining node scans the owners of all its slots at once, 32 KB at a time from each. With 411 MB on a crowded machine it took 5.8 s, and half of its time went to allocating
and collecting the entries. Decoding them in place, and prefetching on both sides, made that 3.7 s. With 2,055 MB it went from 38 s to 13.9 s, though at a load average
of 100 and then 70. Each is one run of `go test ./test/e2e -run ANodeJoins -join-rows N`. The origin saw only the monitors' reads.

## Eviction

Entries have three ranks: spare copies, rows that came with the feed and were never read, and rows that somebody asked for. A sweep takes the
lowest rank that fills a 32nd of the memory. A copy is admitted only if there is room or other copies can make it, and never goes on probation, which it would flush.

Any real memory ends up full of finished trips. If owned entries always outranked copies, those would push out every copy in the end. So with more than two
copies an entry that was neither read nor written for half an hour ranks as spare. The half hour was chosen, not measured: at 3 million rows it can cost
1,700 origin reads a second, under 0.1% of Tramline's.

Two faults showed with two copies as well, once memory was full of rows that nobody had read:

| Fault | Cure |
| --- | --- |
| A newly written row went on probation, and was dropped while old unread rows stayed | It replaces those, while they fill an eighth of the memory |
| The second owner is not read, so it evicted the hot rows as unread | A node tells the owners of an entry's first read, and of each read that saves it from eviction. A fill counts as asked for on both. |

`TestALostNodeCostsNoRefillWhileMemoryIsFullOfUnreadRows` reads 3,000 new rows among 40,000 unread ones on three real nodes:

| Origin reads | Before | After |
| --- | --- | --- |
| At the first read | 3,020 | 3 |
| After a node is killed | 1,019 | 0 |

With the first cure alone, the simulator's second owners had lost 355 of 400 rows.

## Applying the feed

With full copies every node applies every write. `BenchmarkApply` has a million rows, and includes making each change. Nanoseconds a change, two or three alternating runs on a busy machine:

| | In pieces of 3 | Of 16 | Of 64 |
| --- | --- | --- | --- |
| One after another | 2,480 to 2,700 | 2,140 to 2,190 | 1,940 to 1,970 |
| Prefetching the next 16 entries | 1,440 to 1,510 | 850 | 790 to 800 |
| The same, later | 1,250 to 1,610 | 790 to 940 | |
| And no copy of the key for the fence's hash | 1,200 to 1,490 | 710 to 810 | |

A third of what is left is the wait for memory.

## Reads from shared memory

With a node on each application's machine, a run on separate machines answered 92% of reads locally. Counting the reasons on one machine gave 1.1% for rows that no node had, 0.5% for
reads of a write that had just been made, and up to 0.6% for reads that met a new edition of the node's knowledge. Copies that had not caught up were not among them. Nearly all editions after the start
came from one flag, `View.ByPrimary`, which comes and goes on each busy shard, while an edition stops the local reads of all shards. Readers are now told that it holds until it has not for
a minute, and no read met an edition in a later run, of which 98.4% were local. That this explains the rest of the 8% at 16 shards is a guess.

## Ten times Tramline

The aim was that at 640 shards and 200 nodes a node's work for each read stays within 1.5 times today's. On paper it does not. The simulator keeps the promises at that
size with two copies, but does not count work. These counts are for one node, at 100,000 reads a second, from applications that send 15 reads at a time.

| A second | 20 nodes, `all` | 200 nodes, `copies: 20` | 200 nodes, `all` |
| --- | --- | --- | --- |
| Requests from clients | 6,700 | 72,000 | 6,700 |
| Changes applied | 60,000 | 60,000 | 600,000 |
| Pieces of feed, at one for each shard in 20 ms | 3,200 | 32,000 | 32,000 |
| Packets of feed in; and out | 950; 950 | 9,950; 9,950 | 9,950; 9,950 |
| Feed in, MB | 38 | 38 | 380 |
| Memory for entries, GB | 2.2 | 2.2 | 22 |
| Cores: rows at 0.6 µs, changes at 0.75, pieces at 1.5, feed at 0.08 a KB each way, and packets at 6.75 each | 0.22 | 1.26 | 0.84 |

The packet's cost is half of a message at 1 ms intervals in [roofline.md](roofline.md), and wake-ups are left out: they add about 0.25 cores to the first column, and
fewer for each packet as a node gets busier. So the ratio is between 2 and 6, and comes from two things:

- **A client needs many nodes once none has every key.** Its 15 reads go to 10.8 nodes. Fixed groups of ten nodes that share out the slots would make that 7.9.
- **Every keeper feeds every node.** That needs relays, or slots that follow shards, so that a node follows only a tenth of them.

Three other layouts, at the same costs. None was built, because none reaches the aim:

| At 200 nodes | Requests a second | Changes a second | Cores | Ratio; with 0.25 for wake-ups on both sides |
| --- | --- | --- | --- | --- |
| Groups of ten nodes that share out the shards, each node following its own 64 | 53,000 | 60,000 | 0.87 | 4.0; 2.4 |
| Full copies, fed through relays | 6,700 | 600,000 | 0.73 | 3.3; 2.1 |
| Groups of two or three that share out the shards, fed through relays | 13,400 or 20,000 | 300,000 or 200,000 | 0.54 | 2.5; 1.7 |

A node that holds a smaller share applies fewer writes and gets smaller requests, and the last row is the least of that sum.

What does scale is ten clusters of 64 shards each, if each application reads mostly from one, as a platform that is divided by city does.

## Wants that cross their result

A guard kept a result for 50 ms, for wants that were already on their way. With 12 ms between nodes and an occasional delay of twenty times that, a simulated cold start
of 4,000 keys took 4,894 fills with two copies and 5,388 with twenty, which failed `TestTwentyColdCopiesWarmAsFastAsTwo`. Counting the repeats by guard and by gap showed that
600 came from the same guard, 60 to 500 ms after the first.

A longer time alone would cost a round trip to every node that has had the result and needs a newer one. So a want now says which result of that guard the node heard last, and
the guard answers from a result for 500 ms if the node cannot have had it. That takes 4,469 and 4,556 fills, and changes nothing on a quick network.
