# late-watchers: A few of a million watchers were told late (partly open)

## Found by
`freshet bench workloads/watches.yaml --shards 4 --nodes 3 --copies all --apps 8`, in one run of six at 06c96068 on an idle machine, and in two of five earlier ones on a crowded one.

## How it showed
During warm-up, 26 watchers had neither a write nor `ErrNotCurrent` 2 s after its acknowledgement. The five examples were found within a millisecond of each other.

## Cause
The guess was that the process had stalled. In runs with timers on the client's steps, it ran throughout, but slowly: its threads waited for processors, or Go was collecting garbage.
With a million goroutines a collection takes 0.7 to 1.3 s even on 32 idle cores, and every goroutine that allocates must help with it. Each turn in Go's queue of goroutines is then long, and the client needed many turns to tell a watcher:

1. Watchers took their news under a read lock. Those that had queued were granted it together, and the next reply or tick waited until the last of them had run. Leases ended for want of replies, which woke more watchers. In one crowded run, up to 990,000 were not current, for 26 s.
2. A crowd was woken 64 at a time, with a yield between, however long a yield took. One such crowd took 2 s, while a plain timer was late by 0.2 s at most.
3. A silent node is given up just before its lease ends. The tick that did so moved all of that node's watches before it woke any watcher.

The idle machine's failure did not recur while we traced those, so which of these it was is not shown. Examples within a millisecond of each other fit the end of a collection, which that machine's unbacked memory would have lengthened.

Python had the first fault too. While 7,000 threads started watches, the thread that ends leases waited up to 1.3 s for the lock that they share. Node.js has one thread and no lock.

## Fix
A Go watcher has a lock of its own, and reads its lease atomically. It is woken only if it still has news when its turn comes. A crowd's waking yields only while it is ahead of the time that the lease left for it. A tick moves 1,024 watches, and then looks at the leases again.

These are the late watchers of each run, with 480,000 on 12,000 rows, and each node frozen once. The bench had `--procs 4` and priority on its cores, and the nodes shared a machine at a load average of 70 to 260. Most runs alternated.

| Client | Late watchers |
|---|---|
| Before | 12, 89, 182, 124 |
| Own locks, and woken only with news | 0, 66, 52 |
| Also: a crowd is woken in time | 0, 0, 2, 45 |
| Also: only those who believe a row are hurried (1c36131c, dropped) | 4, 0, 14 |
| **In place of that: moves in batches** | 8, 0, 0, 60, 0, 0 |

The steps after the first are within each other's noise. The whole workload on that machine, with `--procs 10`, had 142, 50 and 0 late before, and none in three runs after. On the idle machine, three shorter runs of each had none.

Python's users pass one of two doors before the lock, and those who believe a row have their own. With a lease of 1.4 s and 7,000 threads starting, a watcher heard after 1.63 to 2.40 s before, and after 1.42 to 1.43 s now (four runs each).

The bench records its own stalls, and names them in each example. It excuses only the time in which no thread of the process ran, so a queue that the client has made is no excuse.
Three pauses of 3 s gave 8 false violations before and none now, and no old row followed them. With a pause, the planted flaw `watch-round` was still caught.

## What is left
A process that lacks the CPU time to run its watchers hears late, as the manual says. The 60 above were told 2.4 s after their node froze, as a collection of 0.9 s ended. A reply that allocates can still hold the client's lock for most of a collection.
A bench that was starved outright, at a load average of 55 to 170, had 22 to 112 late with the first two fixes, and 24 to 456 without. In asyncio, 29,000 tasks that start together keep their loop busy for 0.9 s, and its watchers wait.

With all of the fixes, [one of the release's three runs](../figures-0.6.md#watches) again had 20 late during warm-up. Its machine ran nothing else, but often waited for its host.

With all the fixes, one of three runs of the whole workload still had 20 late watchers, in warm-up. That machine was otherwise idle, but its host was busy, and the bench recorded stalls of about 1.1 s in each one's wait. It was not traced further.

Not tried: making each watch's error ahead of time, so that telling it allocates nothing. The application's own loop would allocate anyway.

## Cost
A crowd that falls behind now fills Go's queue, so other nodes' leases may end too. That is told, and so breaks no promise.

## Test
`TestAWatcherHearsThatItIsNotCurrentWhileTheClientIsBusy`, `TestACrowdIsWokenByDegreesButInTimeHoweverLongAYieldTakes`, `TestALeaseEndsOnTimeWhileADeadNodesWatchesAreMoved`,
`TestWatchesAreJudgedByWhatTheyBelieveAndForHowLong`, and Python's `test_a_crowd_of_threads_does_not_queue_ahead_of_the_watchers_thread`.
