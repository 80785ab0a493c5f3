# How the bench sends and checks its load

The bench's CPU is counted with the client's, and its verdict must hold across machines whose clocks differ. All
figures below are single 8 s runs on a 32-core virtual machine that was shared, at a load average of 40 to 130. They
show proportions, not limits.

## What the bench itself costs

`freshet bench --null` answers reads from the checker's own table. With tramline.yaml at 4 shards and scale 1:

| Load | Cores |
| --- | --- |
| 125,000 reads/s and 2,500 writes/s, callbacks | 0.60 |
| The same with `--procs 2` | 0.60 |
| Reads alone, callbacks, `--procs 2` | 0.38 |
| Reads alone, `--blocking`, `--procs 2` | 0.56 |

Callbacks are the default because of the last row. Every cache under test pays these costs, so they pull any ratio of
reads per core towards 1; take a `--null` run alongside a comparison.

The guess was that comparing every byte of every answer would be the checker's main cost. In a profile of a real run
it was 0.9 s of 88 s. Cache misses were more: 1.9 s to fetch a row's newest version, and 5.1 s to touch a worker that
another core had used last, which is why the pacer now fetches finished workers in one loop. The three round trips of
each write took 15 s.

On an EPYC with 32 virtual cores, 20 of them reserved, `null` took these cores in runs of 4 s with four threads:

| Bench | Cores |
| --- | --- |
| Three round trips a write; the pacer waits in Go's poller | 1.05 |
| The pacer sleeps on its own thread, as [the client's loop](client-batching.md#the-main-job) does | 0.90 |
| A write travels with its `BEGIN`; keys share allocations; answers take no lock; huge pages | 0.74 |
| The same, when the rest of the machine was quieter | 0.49 |

The last two rows show that only figures of one series compare. Most of what is left is the writers' system calls and
wake-ups. With one thread, bench and client together took 0.95 cores rather than 1.93, but p99 was 13 ms. Writers in a
process of their own were rejected, because the client's `Commit` would then not be counted.

## A flood of hot reads

One pacer needed 1.4 µs for each of hot-key.yaml's 625,000 calls a second, and sent 1% of them over 87 ms late. It
waited for memory: a session picked from 375,000, and a worker that another core had written. Three things changed.
Hot reads got a pacer for every 200,000 a second, a burst is drawn and its sessions touched before any of it starts,
and pacers look for finished workers where every answer used to lock a list. The delay's p99 is now 0.4 ms.

The guess was that the checker's lock on the one row would be the limit. The whole checker was 8% of the profile,
and it is unchanged.

## Huge pages stalled the callbacks

The bench marked a gigabyte of future heap for huge pages, and left them untouched. On a virtual machine the first touch of one
took 5 ms, in whichever goroutine allocated. Some seconds into hot-key.yaml's flood the heap passed its earlier peak, and `perf`
then showed 114 such stalls in 6 s. One in a callback held up a connection's answers, and one under a lock held up all.
The bench now claims the pages before the load starts, in proportion to the workload. The full gigabyte takes about 2 s.

| Heap, three alternating runs each | Other shards' p99, ms | Client and bench, cores |
| --- | --- | --- |
| Huge pages, claimed at first touch | 5.2, 5.6, 2.4 | 2.22 to 2.59 |
| Small pages | 2.3, 2.1, 2.3 | 2.43 to 2.52 |
| **Huge pages, claimed ahead** | 3.2, 2.7, 2.2 | 2.21 to 2.37 |

Small pages, which is what an application has unless it asks, were as good or better for the tail. They lost because they add
about a tenth to the process's CPU time. [Later runs](client-batching.md#where-the-other-keys-time-went) of the last row gave 2.1 to 2.6 ms,
and 8 to 33 ms when the machine had slowed down.

The main job did not move. In three alternating pairs p50 was 0.52 to 0.54 ms before and 0.51 to 0.54 after, p99 1.8 to 2.1
and 1.8 to 1.9 ms, and the process took 1.25 to 1.36 and 1.24 to 1.32 cores. A killed node's `lost_s` was 0.0002 to 0.0056 before
and 0.0001 to 0.0086 after, and a paused one's 0.0008 to 0.0046 and 0.0003 to 0.0052. Both rose with the machine's other load.

## A pacer that falls behind

The first pacer (82df359) sent everything that was due before it collected finished calls. Once behind, it made new
workers instead of reusing warm ones. On hot-key.yaml with `--null`, 97% of calls were over 100 ms late and 61% of
reads were dropped. With at most 256 calls between collections, 9% were late and none was dropped; that run also had
`--procs 4` rather than 2.

## The sandbox is a child process

Its relays carry every stream, probe, fill and replica's log. Inside the bench, that would be counted as the client's
work. Writes then need the child's gate only while a primary or a range may move, and otherwise use a cached route.

## Several generators own separate rows

Checking a read against another machine's write means comparing two clocks. With tens of milliseconds of error that
is fine for the 2 s bound, but it leaves strict reads unchecked, and every write would have to reach every checker.
So each generator takes every nth rank of every shard, and judges those rows exactly, by its own clock. The price is
that generators never miss on the same key at once. Only the origin count is added up across machines, in steps of
10 ms, with the declared clock error applied both ways. The alternative was not built.

## Can it fail?

Violations in the runs of `TestEachMissingRuleShowsAsItsViolation`. With all rules in place the same runs had none.

| Rule removed | Violation | Count |
| --- | --- | --- |
| Fence | `read_your_writes` | 2,281 |
| Token | `read_your_writes` | 440 |
| Limit | `origin_limit` | 3, one for each second |
| Horizon, half the reads in sessions | `bounded_staleness` | 7 |
| Horizon, no sessions | `bounded_staleness` | 349 |

Reads with tokens refresh stale rows for everyone, and so nearly hid the missing horizon.
