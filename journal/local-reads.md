# Hits from the machine's own memory

Local reads were built, [taken out](removed.md), and built again on [a flat record](flat-record.md), which replaces the snapshots of "Judging an entry" below.
The figures here are of the first version, whose memory, clock and socket are still in use.

## The problem

A read over a socket costs two thread wake-ups, and a wake-up costs as much as finding and copying 200 rows ([roofline](roofline.md)). No tuning
of sockets gets past that. A cache in each process avoids it, but with 200 processes each sees four writes for every read of its own, so most
entries would die unread ([client-cache](client-cache.md)). A node on the application's machine is updated once for all of them.

## Reading entries with no lock

A reader must not be able to hold the node up, so it can take no lock and can write nothing.

| Option | Why not, or why |
| --- | --- |
| A counter in each record | Compaction moves records and the index is rebuilt, so a reader can land in the middle of another row, which may hold anything. Not built. |
| Never reuse memory while a reader may be in it | The node would have to know about its readers, and wait for a frozen one. Not built. |
| **A counter for each partition, odd during a change** | It covers moves and the index too. A partition is 16 MB, so at Tramline's size each is changed about 300 times a second, for a microsecond. |

A reader tries three times and then asks a node. It never spins, since the node may have died in mid-write. A torn record can send a read out of range,
so `try` recovers from that panic. This let the reader use the node's own `find` and record layout instead of a second, defensive copy.

Go's map hash differs from process to process, so shared memory uses SipHash with a key that readers are given.

## Judging an entry

The rules need the node's *knowledge*: routes, histories, cutoffs and each shard's progress. It is a graph of Go values.

| Option | Why not, or why |
| --- | --- |
| A flat copy of all of it in the mapping | A second form of every rule's data, and a parser that must survive torn input. Not built. |
| Send each new view over the socket | A wake-up for each piece of feed in each application, which is what this is meant to avoid. Not built. |
| Use a view that is a little old | Unsound. After a gap, an old fill may be stored as untracked. An older view, with its lower floor, would take it for tracked. |
| **Progress in the mapping, and all else as a snapshot with an edition number** | Progress is four numbers that only rise. Any other change raises the edition first, and reads go to a node until the new snapshot has come. |

What counts as "any other change" is found by comparing whole views, so a new field is safe by default: at worst it raises the edition too often.
That comparison first used reflection, which took 3% of a following node's time. It now compares the bytes first.

The rules run inside the entry's window. Otherwise a reader could copy version 1, the node apply version 2 and publish its position, and the old row pass a token for it.

## The clock

Proofs age by a clock that counts suspends. Go reads that only by a system call: 350 to 380 ns, a third of a whole hit. `clock.Quick` adds Go's monotonic clock to a recent such reading.
A suspend shows as the wall clock running ahead of the monotonic one, and then it makes the call again. To fool it the wall clock must be set back by the
length of the suspend, to the millisecond. Calling the kernel's user-space code directly would be exact, but needs assembly that depends on the runtime's internals.

## What a hit costs

`go test ./internal/client/local -bench Hit`: 3 million rows of 200 to 1,100 bytes, read uniformly while 40,000 a second are rewritten. Nanoseconds, in three runs
side by side on a virtual machine of 8 cores. The floor finds the row in the same memory, copies it and reads Go's clock. Each row includes those above it.

| | Floor | Lent to a callback | Allocated, as by `Get` |
| --- | --- | --- | --- |
| First version | 1,081 to 1,296 | 1,193 to 1,358 | 1,603 to 1,941 |
| Fetch the index cell while reading the clock, and the whole record before comparing its key | 1,141 to 1,210 | 1,166 to 1,237 | 1,449 to 1,563 |
| Do not clear the copy first | 1,069 to 1,273 | 1,097 to 1,235 | 1,546 to 1,589 |

So `Get` was at 1.25 to 1.45 times that floor, and the rest is its allocation. The second change gained nothing measurable. We expected the rules to matter, and they do not:
a hit on one hot key takes 240 to 320 ns in all, and the two misses in memory take the other 900. Eight readers of that one key took 31 to 38 ns a read together, so they share no cache line that they write.

### Against a better floor

That floor was the reader's own lookup, so it shared the reader's faults. `make roofline` now has a real node, 3 million rows of Tramline's sizes and skew, and a floor of its own on huge pages.
There `Get` took about 2.1 times the floor. These are nanoseconds on a busy machine, with no writes:

| | Floor | Lent to a callback | `Get` |
| --- | --- | --- | --- |
| Before | 855 to 990 | 1,250 to 1,430 | 1,730 to 2,170 |
| **The index is on a huge page too** | 840 to 930 | 940 to 1,090 | 1,340 to 1,720 |

The index lies at the end of its partition, which stayed on small pages until the partition was full. A node hides that walk of the page tables by looking up many keys together, and a lone `Get` cannot.
It costs up to 2 MB for each 16 MB, within `memory`, and only on nodes with a local socket.

In the profile after that, finding and copying the row take 46%, which is less than the floor does. The clock takes 6%, the rules 4% and the hash 3%. Allocating the row takes 26%: half in the runtime, and half waiting for writes to memory that no cache holds.
So a callback is within the target of 1.5, and `Get` is not. These attempts at the allocation took turns in one process, 21 times each, beside a floor of 900. Commit efc61bf has all but the third.

| `Get` | Median | Middle half |
| --- | --- | --- |
| **As it is** | 1,600 | 1,520 to 1,700 |
| Keep a spare buffer of each size, and replace it while the next read waits for memory | 1,540 | 1,430 to 1,740 |
| Do not count the hit, since that atomic add waits for the copy's writes | 1,770 | 1,620 to 1,830 |
| Cut rows from chunks of 4 KB | 1,450 | 1,420 to 1,600 |
| From chunks of 16 KB | 1,390 | 1,230 to 1,520 |
| A callback, for comparison | 1,090 | 1,030 to 1,230 |

Only chunks gain, and they still miss the target. But a row that the application keeps would hold its whole chunk, which is up to 25 times its size, to save 0.2 µs. Reading the clock later, and prefetching more or less of the record, changed nothing.

With 40,000 rows changing each second, and a quieter machine, the floor took 712 ns (655 to 713), a callback 945 (900 to 970), `Get` 1,415 (1,321 to 1,485), and `Get` in a new session 1,606.
That store had ten shards, since four reached only 37,000 changes a second on five processors. The node was built not to rest between merges of pages, which otherwise take minutes.

## Which reads go to a node

With 8 shards of tramline.yaml at scale 0.08, 38 s after a cold start, 98.4% of reads were local. The reader counted the rest:

| Reason | Share of reads |
| --- | --- |
| No entry, which is mostly the workload's cold rows | 1.1% |
| A token that is ahead: the workload reads one write in four back at once | 0.5% |
| The partition changed during each of three tries | 0.02% |
| A new edition, or no proof | None |

The first reason is 8% after about 14 s, and 3% after 22 s. The 92% [on separate machines](scale.md) dates from when [editions were frequent](copies.md#reads-from-shared-memory), and includes four faults.

## A cold start at forty applications

`baseline/forty-apps.yaml` offers an empty tier 12 times its origin limit, and 2 s of that limit would load every row. Before nodes had [gates](overload.md), and while clients still left a loaded node freely, one run was wholly local after 8 s.
At 8bdabbb, three runs were 34 to 37% local after 6 s, with the origin still at its limit and the nodes at 9 to 10 cores. So fills were repeated or not kept. None had a violation, and none ran long enough to show a recovery.
The same code warms in 5 s at scale 0.3, and with one shard at scale 1. One longer run refused reads for 9 s, and filled 290,000 keys for 60,000 rows. In another, `status` showed why: under the misses the feed fell behind, and every
horizon was 4 s old, so each fill served for only 1.9 s. A node's queue to a peer also overflowed. The feed was [waiting behind wants and results](cold-start.md), which it now overtakes.

## What else was needed

- **Eviction.** Local hits never reach the node. Readers report one in 32, and every hit on an entry that is next in line for eviction.
- **A dead node's memory.** Unmapping it would crash a read under way, and leaving that to the collector could keep gigabytes alive beside the restarted node. The reader maps zeroes over it instead.
- **A container with no network.** Misses went over TCP, so a client that shared only the path could not even connect. It now reaches its own node through the socket. `TestLocalReadsNeedNothingButThePath` has its own namespaces and root directory.
- **Stock clients on the same socket.** A reader's first byte starts no Redis request, so the node peeks at it.
