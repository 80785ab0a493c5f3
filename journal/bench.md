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

## The writers' connections starved the generator

`TestWritesAreFollowedThroughFailoverBulkAndMove` failed on two busy cores because over 1% of its calls were sent over 100 ms late.
It sends 1,000 reads and 100 writes a second to each of two shards. Alone on two cores, `perf` gave 1.7 cores for its 7 s: PostgreSQL 0.95,
the nodes 0.25, the client, writers and checker 0.25, and the sandbox's relays 0.22. In another run, start-up included, the busiest
PostgreSQL processes were those that serve the nodes' probes and streams, with 3.4 CPU seconds. The writers and the sandbox's own queries had 2.6.

The guess was that this total was the trouble. It is not: the test now passes with one core in all, and takes as much as before when it
can. Waiting reads bring probes forward, so they fill the time that there is. Calls were late almost only in the first 2 s, and three things met there.

- **The writers' pools opened up to 32 connections at once**, one for each writer that found none idle. The new backends slowed the writes in flight,
  which opened more: about 25 on each primary in the second of warm-up, and 29 in one second on the new primary. Now one writer for every two processors
  may open one, and the rest take the first that falls idle. The most in a second was then 10, and a run had 69 superuser connections rather than 123.
- **Linux shared out the processors by session** (`sched_autogroup_enabled`). Every PostgreSQL backend starts a session, while the generator
  had one share together with the relays and whatever else the shell ran. The relays now have their own. That alone still failed 1 run in 3 under the first load below.
- **The sandbox opened a connection every 10 ms** while it waited for a promotion. It now keeps one. This was not measured apart.

Each row gives the share of calls that were late, in percent, where over 1 fails. Before is 0d95e81 and after is edab8c4. Runs alternated, except in the
second row. A process at real-time priority stood in for interrupts, and took 3 or 5 ms of every 10. No run had a violation.

| Also on the two cores | Before | After |
| --- | --- | --- |
| 30% of each taken | **2.0, 1.6, 13.9**, 0.05, **7.8, 1.5** | 0, 0.01, 0, 0, 0, 0 |
| 50% of each taken | **3.1, 12.9, 26.1, 9.2, 60.8, 5.1** | 0, 0, 0, 0.24, 0, 0 |
| The tests of `internal/postgres/stream` | 0.78, **1.5**, 0, 0.62, 0, 0 | 0, 0, 0.13, 0, 0, 0.83 |
| The simulator's tests | 0 six times | 0 six times |

While finding the first load, 3 of 5 more runs failed before, and none of 4 after. Lighter loads did not reproduce the failure, in two runs each: 30% of
one core at real-time or ordinary priority, and one or three busy loops. `TestHostsAndGeneratorsThatNeverTalkMakeOneRun`, the only other test that needs a
real run to pass, had no late call under the first load, six times before and six after.

No assertion changed, so both tests still need the generator to keep time: by arithmetic, one stall of about 170 ms fails them. The 0.83 was a
delay of 160 ms in the half second after the primary was killed.

The price is a wait for a writer while the pool grows. In three alternating pairs of `--null` on two cores, with 185 writes a second for 6 s, the writes' p99
was 4.8, 5.3 and 4.2 ms before, and 6.8, 8.3 and 5.4 after. Their p50 was 2.1 to 2.7 and 1.9 to 2.6 ms, and the bench took 1.12 to 1.36 and 1.04 to 1.34 CPU seconds.
Larger machines open more at once, and were not measured.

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

## The store gets two thirds of the processors

`bulk.yaml` allows other shards a p99 of 10 ms while one takes a transaction of a million rows. It failed about every second run. All four shards were late by the
same amount in the same seconds, and before the commit, so the suspect was the keepers' decoding of the streamed transaction. That was wrong.

The transaction fills the disk's bandwidth, and that shard's commits take most of a second. Its writers then queue, reach a connection with little of their 2 s left,
and close it when the time runs out. So PostgreSQL forked about 550 processes a second. The kernel here packs threads onto few processors: the generator's threads
together waited 6 to 10 s a second for one, while 40% of the machine was idle. A *canary*, eight threads that only sleep for 1 ms, shows the effect with no Freshet in it.

| On 30 processors | Forks a second | Canary's ticks over 5 ms late | Other shards' p99, ms |
| --- | --- | --- | --- |
| All share them | 450 to 680 | 1 to 5% | **18.0**, 5.0, 7.5, **13.9** |
| The same with v0.1.0 | | 1 to 4% | 4.2, 9.7, **10.2** |
| Writers stop queueing 0.5 s before their deadline (`7fbaacc`) | 140 to 410 | 1 to 3% | **10.2** (beside tests), 7.3 |
| The store on 20, the nodes and the generator on the other 10 | 410 to 580 | At most 0.1% | 3.5 |
| **The store on 20, the nodes and the generator on any** | 450 to 570 | At most 0.2% | 3.9 |

Forks and the canary were watched in only some runs of the first two rows, and the last two rows were pinned by hand. The test was judging its machine: a program that did
nothing would have been late. The bench now confines the store as in the last row, which takes no processor from the nodes. It does so from 16 processors up, a guess at where
a third is enough for them. The writers are as they were, since real ones do reconnect like that. A deposed primary makes them time out too, which
is probably why those faults cost up to 0.54 s on shared processors.

### The change was checked

Keeping the store off a third of the processors changes what a fault test runs on, so the change had an independent check: can
`workloads/faults/bulk.yaml` still fail for an effect on other shards? It ran three times on 30 processors, twice with a defect
planted in the nodes. Its limit for the other shards' p99 is 10 ms.

| Planted while a large transaction is streamed | Other shards' p99 | Verdict |
| --- | --- | --- |
| Nothing | 4.6 ms | Pass |
| Each keeper holds up its loop for 30 ms at every 10,000th change | 4.1 ms | Pass |
| Both keepers hold up their loops together, for 50 ms in every 100 | 30.8 ms | **Fail**, on that limit alone |

So the test can still fail, but it missed the milder defect. The likely reason is that the client asks a key's other holder after 3 ms,
which hides short stalls of one node at a time. That was not confirmed: those stalls were not logged, and neither defect was tried on shared processors.
In all three runs the bulk shard's writes nearly stopped for about 13 s, as they did before the change.

In a running bench, every thread of the nodes and the generator had all 30 processors, and PostgreSQL and the relays had 20. In a
separate sandbox, a node that was killed and restarted got the nodes' processors again, and no thread of its parent kept them. By the code,
the baselines' servers and updater are children of the generator, so they too may use every processor, beside a store with the same share.

The test no longer shows what a busy store does to nodes that share all its processors. Figures from before and after the change are not comparable
on machines with 16 processors or more.

## A connection in the accept queue escaped a partition

The sandbox cuts a node off from its clients by attaching a filter to its listener and to each connection that it has accepted. A connection
that was established but not yet accepted had no descriptor to filter, and went on working. This came to light after a sandbox test failed in CI.
Now the sandbox repeats its pass until the listener's queue is empty, for at most 2 s, and then makes one more.

`TestPartitionFromClientsCoversAConnectionThatAwaitsItsAccept` stops a node for 300 ms to hold a connection in the queue. On two processors it failed
3 times of 3 without the fix. It passed 5 of 5 with the fix, and 5 of 5 after the passes were rewritten, as did the older test of the partition.
The first pass still comes at once, and there are still at least two, so the fault is no weaker.

Two gaps were found, both when a partition began while the node was paused with a connection queued. A pause that outlasted the 2 s let the connection escape as before.
And the wait held the lock that `node_pause` needs, so a pause of 0.5 s lasted 2.2 s. Now a paused node gets one pass, and the rest when it resumes.
It may answer such a connection in the instant between.

## Checks that could not fail

The origin limit was checked in whole seconds, so twice the limit across the turn of one passed. The proxy now counts in steps of 10 ms, and the window slides.

Each session called once in six seconds, so its token had mostly expired and its calls never overlapped. One call in a hundred now goes to one of a few busy sessions.

## Several applications

Our first run of handlers with several applications reported three broken promises, and the fault was the checker's. A handler's third read was held to a write that
its session made elsewhere after the request had left with its token. A handler's reads now count from when it began.

On several machines every generator reads all rows. Sending each one every write's time would cost more than the load, so a generator judges another's row by what it has itself been shown.
Generators know no address of each other, so a sample of sessions goes from one to the next by `NOTIFY`.

To run the first design's nodes and client under this bench, put the bench's changes on 6ca497c, which is c2c423e with its packages moved and six small fixes:

```sh
git worktree add /tmp/first 6ca497c && cd /tmp/first
for commit in 610bef7 d5fe1c3 168c47d 71d76dd 4b6eca4; do
  git show $commit -- internal/lab/{bench,sandbox,workload} cmd/freshet/{bench,host}.go workloads | git apply -3
done
make build
```

## A stall of one node

`bulk-unhedged.yaml` is meant to show that one keeper stalls. With a pause of 1 s planted it passed, since its one application stayed with another node. It now has two copies and limits over 10 s each.
It still passed with that pause, in one run. We blamed the length of the windows, but a p99 of 100 ms for each second caught only 4 of 8 pauses of 0.25 s.
The client leaves a node that has 128 of its reads unanswered, so a stall of any length delays only those, and at full load no percentile moves.
The file now also limits the slowest read, to 250 ms. That caught 8 of 8 pauses of 0.3 s.
