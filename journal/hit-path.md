# The path of a hit

## Problem

At pipeline depth 64, 8 and 1 a plain `GET` was to cost 2.5, 1.5 and 1.2 times less CPU time than in
the better of Valkey 9 and memcached. In a profile at depth 64 the kernel had 44% of the time, the
store's prefetch 23%, the proof's checks 9% and the slot's checksum 4%.

All figures are from an EPYC virtual machine whose other cores were busy. Those of whole servers are
medians of three alternating runs of `test/hitcost`, each under half a second, with the server on
one core and a million rows of 400 bytes.

## The floor

A C program of a few lines, which makes up each row and looks nothing up, shows what the sockets cost.

| µs for a hit | Depth 64 | Depth 8 | Depth 1 |
| --- | --- | --- | --- |
| The better peer | 0.567 | 1.23 | 6.44 |
| Freshet at `2da6b6f` | 0.418 | 1.08 | 6.59 |
| **Freshet with the changes below** | **0.258** | **0.98** | **6.36** |
| The floor | 0.115 | 0.74 | 5.25 |
| Peer to Freshet, and the target | 2.2, 2.5 | 1.26, 1.5 | 1.01, 1.2 |
| Peer to floor | 4.9 | 1.67 | 1.23 |

So the targets at depths 8 and 1 leave a cache 0.08 and 0.1 µs for all of its work. Nor do fewer
system calls lower the floor: the time is in TCP, not in entering the kernel.

| The floor at depth 1, in a run of its own | µs |
| --- | --- |
| `epoll_wait`, then a read and a write for each socket | 5.25 |
| All the reads, then all the writes | 5.14 |
| The writes in one io_uring call | 5.20 |
| io_uring alone, with multishot reads | 5.21 |
| The first, with Reno in place of BBR | 5.10 |

## What was changed

With no sockets, a session's batch of 64 went from 231 to 121 ns of CPU time a key (`a69d2f1`).

- **Prefetch instructions in place of loads.** A load must finish before later instructions retire,
  and a hint need not. The length is the partition's mean record, so small rows draw in little.
- **An entry remembers its slot**, in two spare bytes of its header. Only a miss computes a CRC.
- **The table of when each slot was gained is skipped** for an entry newer than all of it. It is
  64 KB, and took a ninth of the node's own time on paced batches, which find the caches cold.
- **The row is copied once**, from the store to the output, under the entry's lock.
- **A batch writes once to each shard's count of hits**, which shares a line with the shard's view.
- **A run of `GET`s skips the general parser**, and the checks no longer copy structures just after
  filling them in, which stalled the processor. With the counts, this took 225 ns to 150 on a busier machine.

## In the loops

**Lone requests share a batch.** Clients that do not pipeline left each hit to wait for memory alone.
A loop now holds inputs of up to 64 bytes until the end of its round, prefetches their keys together
and reads the clock once. Depth 1 went from 6.92 to 6.43 µs in six runs, in which memcached took 6.76.
Holding up to 256 bytes did nothing sure for depth 8: 0.96 against 0.99.

**TLS runs in the loops** once its handshake is over, with `crypto/tls` reading and writing memory.
On one core that gained a tenth at depth 64 and nothing elsewhere. On four, in four runs:

| µs for a hit over TLS | Goroutines | Loops |
| --- | --- | --- |
| Depth 1 | 10.9 | 8.1 |
| Depth 64 | 0.49 | 0.37 |
| Frames at 30,000 a second, 20 at a time | 3.3 | 1.9 |
| The same, 4 at a time | 10.1 | 4.2 |

The first version encrypted a whole reply at once. With 15 MB to send, a test's connection passed its
stall timeout before the first byte left, so it now takes 256 KB at a time.

**A parked loop polls without telling the scheduler.** On one processor each batch had woken the
runtime's monitor: 4.4 wake-ups and 3.3 µs a hit on paced batches of 20, and now 1.3 and 1.9.

## What was tried and left

| Idea | Result, in ns a key unless stated |
| --- | --- |
| Prefetching 4 or 12 keys ahead of the one being served | 137 and 117, against 121 |
| Non-temporal hints | 119 against 121 |
| Hinting only a record's first 128 bytes | 260 against 152 |
| Hashing each key once | Not built: both hashes together are under 1% of a hit. |
| No huge pages | 133 against 123 |
| Huge pages for each partition's first and last 2 MB too | 107 against 123, but up to 2 MB more resident in each 8 |
| No partition locks, with four cores at full speed | 145 against 222. This is the largest gain left, and only for a node that serves millions of hits a second. |
| A write hint for the lock's line | 212 against 222, within the noise |
| A clock without a system call | Not built. The call takes 310 to 360 ns a batch, and Go's clock 30 to 40. But that clock stops in a suspend, and only the wall clock, which can be set, would tell of one. |

## Other interfaces

| µs for a key | Freshet | Valkey | memcached |
| --- | --- | --- | --- |
| `MGET` of 64 | 0.254 | 0.548 | |
| `FCALL_RO get`, empty token, depth 64 | 0.298 | | |
| The Go client's frames, 60 and 8 at a time | 0.261, 0.94 | | |
| Rows of 50 bytes, depth 64 and 8 | 0.217, 0.90 | 0.380, 1.04 | 0.637, 0.97 |
| Rows of 1 MB, on a core that was shared, two runs | 301 | 201 | 220 |
| TLS, depth 64, 8 and 1 | 0.358, 1.13, 7.35 | 0.631, 1.44, 8.28 | |

Rows of 1 MB paid for the copy to the output, a quarter of their time. See [large rows](#large-rows).

## Memory

One node with a limit of 1,536 MiB kept 2,997,031 of 3 million rows, of 412 bytes with their keys.
Beyond those the store counted 63 bytes for each, and the process's anonymous memory was 79. The
difference is Go's heap and the unused parts of huge pages. Valkey's was 86 and memcached's 74.
[memory-layout](memory-layout.md#the-whole-process) has what was done about it.

## Large rows

This section and the next were measured on an EPYC with 1 MB of L2 cache for each core, at a load
average of 12 to 25. "Before" is `6b06c55`. Figures are medians of alternating rounds, with ranges.

The peers send from the stored value, which they can pin. Our records move. So a row of 256 KB or more
is offered to the socket while its entry is locked, in one call that never waits, and only what the
socket does not take is copied (`2cf055b`). The lock is held for as long as the kernel takes over
the bytes, which a slow client can only shorten. Pinning would have needed a second allocator.

| µs for a hit, depth 1 | Rounds | Before | After | Valkey | memcached |
| --- | --- | --- | --- | --- | --- |
| 500 KB | 7 | 88 (74 to 122) | 82 (74 to 102) | 80 (75 to 89) | 89 (79 to 93) |
| 1 MB | 7 | 167 (158 to 206) | 196 (172 to 203) | 184 (155 to 194) | 168 (156 to 197) |
| 1 MB, again | 15 | 171 (148 to 219) | 181 (154 to 298) | 168 (149 to 202) | 166 (147 to 194) |
| 1 MB, a third time | 15 | 179 (167 to 219) | 186 (164 to 226) | 172 (155 to 202) | 174 (154 to 203) |
| 1 MB, only 8 rows | 7 | 153 (146 to 180) | 145 (119 to 157) | 135 (120 to 154) | 132 (115 to 156) |
| 2 MB | 7 | 522 (458 to 563) | 419 (400 to 451) | 406 (340 to 426) | 412 (386 to 423) |
| 3.9 MB | 7 | 1,163 (994 to 1,260) | 816 (760 to 903) | 805 (749 to 821) | 803 (748 to 858) |

**At 1 MB this machine never had the gap, and the change costs it a few percent.** In profiles the old
copy took 19% and the kernel's 9%; now the kernel's takes 31%, as it does for Valkey. Our reading is
that while the output fits the L2 cache, the second copy is almost free. The ratio of 0.69 was seen on
another machine. In three alternating pairs there, of two short rounds each, it was 0.75 to 1.05 before (median 0.82) and 0.81 to 0.96 after (0.91).
Here the gap appears at 3.9 MB, and the change removes it.
Earlier runs, before the store's layout changed, gave 176 and 167 both before and after at 1 MB, and
1,158 against 920 at 3.9 MB.

With the threshold lowered to 4 KB, pipelined rows lost by their extra calls: at depth 8, rows of 16, 33
and 66 KB took 7.0, 8.7 and 14.0 µs, against 3.4, 6.2 and 11.1. Rows are still copied for `MGET`, which
may take its reply back, for TLS, and behind a RESP read that waits.

## A lookup reuses its prefetch

A batch now remembers the cell that its prefetch found for each key. The lookup takes the lock and
compares that cell's key, and hashes and probes only if it differs (`bbd1322`). With the
[new layout](memory-layout.md#the-whole-process):

| µs for a hit | Rounds | Before | After | The better peer |
| --- | --- | --- | --- | --- |
| Depth 64 | 9 | 0.309 (0.274 to 0.323) | 0.279 (0.271 to 0.337) | 0.604 (0.572 to 0.751) |
| Depth 64, again | 11 | 0.343 (0.324 to 0.442) | 0.314 (0.263 to 0.402) | 0.688 (0.636 to 0.945) |
| Depth 64, beside another test | 5 | 0.292 (0.270 to 0.340) | 0.287 (0.256 to 0.425) | 0.592 (0.577 to 0.629) |
| Depth 8 | 9 | 1.11 (0.98 to 1.21) | 1.06 (0.91 to 1.21) | 1.41 (1.28 to 1.62) |
| Depth 1 | 9 | 6.47 (5.70 to 7.71) | 6.54 (6.17 to 7.44) | 6.59 (6.01 to 6.90) |
| Rows of 50 bytes, depth 64 | 5 | 0.290 (0.229 to 0.315) | 0.230 (0.222 to 0.285) | 0.504 (0.432 to 0.698) |
| Rows of 4 KB, depth 64 | 15 | 1.07 (0.94 to 1.38) | 0.97 (0.84 to 1.21) | 1.64 (1.47 to 1.91) |
| The same, beside another test | 5 | 1.00 (0.89 to 1.17) | 1.10 (0.87 to 1.35) | 1.81 (1.34 to 2.01) |
| The same, depth 8 | 5 | 1.54 (1.24 to 1.72) | 1.67 (1.27 to 1.90) | 1.82 (1.44 to 2.22) |
| `MGET` of 64 | 11 | 0.353 (0.265 to 0.433) | 0.309 (0.265 to 0.406) | 0.783 (0.549 to 0.858) |
| The same, beside another test | 5 | 0.279 (0.267 to 0.358) | 0.329 (0.245 to 0.368) | 0.617 (0.591 to 0.710) |

At depth 64 the ratio went from 2.0 to 2.2, and **2.5 is still missed**. The kernel has 42 to 46% of the time.

Two processes differ by more than most ideas are worth. So `128df55` and `d7b229f` have one node change
variant every 10 ms under a steady load, and time each. These are from two to five such runs at depth 64:

| Variant | Time for a hit |
| --- | --- |
| Hashing each key once | 1 to 3% less |
| **That, and remembering the cell** | **2 to 6% less** |
| Prefetching 4, 8 or 16 keys ahead of the one being served, not all at once | 1 to 4% more |
| A first probe of four cells without branches | 6 to 7% more |
| A plain store in place of the use count's compare-and-swap | 0 to 5% more |
| No locks, which is unsound | The same |
| No locks, no use counts and no search: a bound on this kind of idea | 9% less |

On ten processors of an overloaded machine the main job's p99 was 11.3 and 14.7 ms before these changes, and 16.0 and 17.0 after.
That was the machine: with it idle, three alternating pairs gave 1.95 to 2.38 ms before and 1.89 to 2.35 after, and the slower
machine gave 3.8 to 4.4 and 3.6 to 4.0. The nodes' CPU time did not change measurably on either.

## What the later checks cost

After tables got their own cutoffs, reads their meter and slots more copies, a hit under valkey-benchmark at depth 64 took longer. These are ns of a pinned server,
as medians and ranges of five runs on a noisy machine of 8 cores.

| Floor | Valkey | `c2c423e` | After |
| --- | --- | --- | --- |
| 488 (349 to 492) | 1,520 (1,016 to 1,631) | 619 (427 to 702) | 762 (510 to 908) |

The ranges overlap, but the loss is real. With the key in the processor's cache, as the best and the median of 30 to 40 short alternating runs on a crowded machine:

| ns for a hit | `c2c423e` | After |
| --- | --- | --- |
| The cache's `Try` (`BenchmarkHitByScout`) | 52; 128 | 75; 171 |
| The edge, in a batch of 64 `GET`s (`BenchmarkBatchOfHits`) | 43; 106 | 57; 151 |

No one line holds it. In the whole node, system calls take 49%, prefetching 11%, the rules of a read 6%, and the lock and the use count 3% each. Nothing that we tried won it back:

| Trial | With; without, ns |
| --- | --- |
| Prefetching four records ahead of the one being served | 876; 847 |
| No use count | 910; 847 |
| No read lock, which is unsound | 653; 762, within the noise |
| All pages huge from the start, which costs memory | 631; 762, within the noise |
| Passing a hit's evidence by address, where the profile showed a copy (`Try` alone, best runs) | 81; 75 |

## Hits without a lock

`make roofline` put a hit at 2.7, 2.0 and 1.7 times the floor, at depths 64, 8 and 1. Most of that was threads. The floor has one, which never sleeps. A node spreads a saturating load over up to 16 loops, until
each sleeps for 30% of the time, and a sleep costs as much as 60 hits. It serves more reads, at a higher price for each. The roofline now also times both on one core, as all the figures above were.

On three cores at depth 64, the partitions' read locks and the use counts took 20% of the time, since both write to lines that the other cores need.

| Change | Effect |
| --- | --- |
| A batch's hit takes no lock. It copies the row and checks the partition's sequence afterwards, as a [local reader](local-reads.md) does. Anything unusual takes the lock after all. A busy entry is counted now and then, by as much more (`3639506`). | Those 20% became 8%. On a crowded machine, 1.43 and 1.63 times the floor before, and 1.19 and 1.65 after. |
| The rules fill in their evidence in place, and skip the tables' cutoffs if there are none (`64b6098`). | `Try` with a lock went from 79 to 61 ns, where c2c423e took 47 to 54. In a batch, with two copies of 570 bytes, 87 to 83. Best of 30 short runs, three times in turn. |
| Inputs of up to 1 KB, not 64 bytes, share one prefetch and one reading of the clock (`abad7ea`). | On one core, depth 8 went from 1.26 to 1.21 times the floor, on different machines. |

With all three, on 32 quiet virtual cores. Microseconds, as medians of three turns of a second (`make roofline ROOFLINEFLAGS='-paths hit -shards 1 -duration 1s'`):

| Depth | One core: floor; Freshet | Ratio; aim | Any cores: floor; Freshet | Ratio; before |
| --- | --- | --- | --- | --- |
| 64 | 0.39; 0.55 | 1.40; 1.15 | 0.43; 0.99 | 2.3; 2.7 |
| 8 | 1.47; 1.78 | 1.21; 1.15 | 1.59; 2.80 | 1.8; 2.0 |
| 1 | 9.4; 10.2 | 1.09; 1.05 | 9.5; 16.9 | 1.8; 1.7 |

All three aims are missed. What is left at depth 64 on one core, by a profile: the kernel's sockets 37%, waiting for memory 17%, copies 3%, the rules 4%, and 20% in dozens of small functions of the edge and the store, none over 1.1%.
The rest was interrupts, and pages that were still being merged. The floor has only the first three. It parses 12 digits, hashes by one multiplication, and checks nothing.

## One copy, and tokens

`make compare-hits` replaced `test/hitcost`. These are µs of a server on one core, with 3 million rows of 650 bytes and a Zipf skew of 0.9, on a crowded virtual Xeon.
They are medians of nine turns, whose ranges are within 20%. With a token, every read brought the same one of one part, which was then parsed each time.

| | Batches of 1 | Of 10 | Of 32 | Valkey's over ours at 10; 32 |
| --- | --- | --- | --- | --- |
| Valkey 9 | 8.68 | 2.32 | 1.84 | |
| `GET`: release 0.5; 5541e754 | 7.46; 7.30 | 1.51; 1.38 | 0.88; 0.83 | 1.68; 2.22 |
| The Go client's frames | 8.14; 7.75 | 1.63; 1.46 | 0.99; 0.85 | 1.59; 2.16 |
| Frames with a token | 8.69; 7.90 | 2.00; 1.73 | 1.36; 1.15 | 1.34; 1.60 |
| `FCALL_RO get` with a token | 9.00; 8.55 | 2.10; 1.96 | 1.43; 1.31 | 1.18; 1.40 |
| The floor | 6.61 | 0.98 | 0.47 | 2.37; 3.91 |

On this processor 0.5 was already well ahead of Valkey, which it was not on the EPYC. So most of these ratios are the machine's, and our gain is 6 to 15%.

With no sockets, and rows in the processor's cache, these are ns a hit in the best of 6,000 short runs. The medians are twice as high.

| Change | `GET` | Frames | With a token |
| --- | --- | --- | --- |
| Before | 170 | 215 | 390 |
| The edge writes the row straight from the store, and takes the reply back if it changed. Frames skip their table's type, and tokens their pool (8898ee91). | 148 | 160 | 297 |
| Tickets, and other changes in between | 151 | 169 | 322 |
| A partition's hot fields share one line (7f509004) | 149 | 162 | 322 |
| A token that is the same as the last is not parsed or spelled again (9366bcbc) | 154 | 167 | 228 |

The last helps only multi-gets, but those have two thirds of tramline.yaml's keys, where tokens took 6% of the nodes' time. The first commit also gave each loop its own line of each counter, which was not timed alone.

Among 30 million rows on eight cores, batches of 32 went from 5.3 million hits a second (4.8 to 5.7) to 6.1 (5.3 to 6.1), with a seventh loop. Among 20 million, six loops went from 5.6 to 6.0. **The aim of 8 is missed.**

A local multi-get now shares one reading of the clock, and hashes each key once: 650 ns a key became 415, among a million rows read evenly. A lone local read took 720 before and 758 after, in two processes side by side. Of one key, the best runs took 247 and 243.
**The aim of 167 is missed:** the floor's fetch and copy alone take that here. Sharing the clock also bred a bug, which 8f8b6186 fixed. A session could drop its token while the caller paused, and the old reading then passed an old row.

| Tried and left | Result |
| --- | --- |
| Prefetching to the second cache; each record's exact length; groups of 16 (7add7d7e) | 0.81 to 0.87 µs against 0.79, in batches of 32 |
| Huge pages from the first touch; for the index too (the same) | 0.84 and 0.81 against 0.83, for 15 and 31% more memory |
| The first, among 20 million rows that had hardly any yet | 0.91 against 0.94. We think that the host's own pages are small. |
| A record's first lines at once, and the rest two to four keys ahead (556d6238) | 0.91 to 0.98 against 0.93 |
| No use counts, as a bound | 0.89 against 0.93 |

**What stands in the way.** Of 0.83 µs at 32, the kernel has 0.35, waits for memory and the copy about 0.25, and our own code the rest, in thirty functions of under 3% each. The floor has a tenth of that code's time,
since it hashes nothing, proves nothing and counts nothing. A token that differs from the last adds 0.3, over a third of it in parsing text.

## Wrong guesses

- **That a hit among 30 million rows waits mostly for page tables.** Huge pages gained 3%.
- **That io_uring would help at depth 1.** See the floor.
- **That parsing does not matter**, as [network-loop](network-loop.md) concluded. It did not while
  the rest was slower; afterwards it was a seventh of a batch of cached keys.
- **That the store has huge pages.** About half of it does: a partition touches both its ends before
  it asks for them, and the kernel had not merged those pages ten minutes later.
