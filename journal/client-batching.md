# Batching in the Go client

This is the earlier design, with a pacer and lanes. [client-wake-ups](client-wake-ups.md) says what replaced them.

**Problem.** At 125,000 reads a second over four nodes, a read's own work is small. System calls and
thread wake-ups are the cost, in the client and in the nodes.

**Method.** `go test -run '^$' -bench . ./test/goclient` reads a 400-byte row from four real edge servers in a second
process. The machine had 32 virtual cores and was shared, with load averages from 6 to 160, so only
figures within one table compare. They are medians of three alternating runs unless marked.

## How long to wait

Open loop, in bursts every 250 µs. Client CPU includes the generator's 1.1 µs, and latency its 0.14 ms.

| Reads | `Linger` | Reads a write | Client µs | Nodes µs | p50 ms |
| --- | --- | --- | --- | --- | --- |
| Callback | off | 7.8 | 9.9 | 3.1 | 0.30 |
| Callback | 250 µs | 9.2 | 5.7 | 2.1 | 0.44 |
| Callback | 500 µs | 17 | 3.7 | 1.4 | 0.60 |
| Callback | 1 ms | 33 | 2.7 | 1.0 | 0.90 |
| A goroutine each | 500 µs | 4.5 | 18.4 | 4.2 | 0.34 |

500 µs was the first default, since the main job must keep p50 under 1 ms with misses and a checker added.
A slower machine broke that limit, which made it 250 µs. [It is now 300 µs](#the-main-job).

The interval adapts. One caller sees none of it (p50 86 µs either way). 64 goroutines in a closed loop
still lose a quarter of their throughput (4.8 µs a read against 3.6) and save a fifth of the CPU. The
first rule, in `86ab7bd`, lost half. The price of the stricter rule is the last row above: blocking
reads that come in bursts look like a closed loop, and get no linger.

## Who reads the answers

With a goroutine for each connection, every batch of answers wakes threads: `perf` put 39% of the
samples in Go's scheduler. Under load the loop now sets `SO_RCVLOWAT`, so that answers wake nobody,
and reads them itself.

| Design | Interval | Client µs | Nodes µs | p50 ms |
| --- | --- | --- | --- | --- |
| A goroutine for each connection (`9b5d378`) | 700 µs | 4.3 | 1.3 | 0.69 |
| The loop reads at its next turn | 350 µs | 3.4 | 1.7 | 0.77 |
| The loop reads at its next turn | 500 µs | 3.1 | 1.5 | 1.04 |
| **The loop also reads just after writing** | 700 µs | 3.2 | 1.2 | 0.72 |

Large batches still go to the goroutines. Leaving those to the loop too saved a third of the CPU at
1,000 callers on 32 processors, but cost over 40% of the throughput (two runs).

Making system calls without telling the scheduler took client plus generator from 8.6 to 6.7 µs (two
runs). The generator alone gained as much, so the gain needs a process that makes few other calls.

## Against rueidis

1,000 goroutines in a closed loop, against the same servers, with a 256 MB heap. CPU in µs a read:

| `GOMAXPROCS` | Freshet | rueidis 1.0.80 | With `MaxFlushDelay` 20 µs |
| --- | --- | --- | --- |
| 2 | 2.1 | 5.9 | 3.7 |
| 8 | 2.8 | 4.8 | 3.5 |
| 32 | 3.0 | 4.7 | 3.9 |

The goal was a third, and only the first row comes near it. The profile is flat: what is left is waking
a goroutine and moving its memory between cores. One client also stops at about 1.3 million reads a
second, where rueidis reached 3.3 million on 32 processors (one run). A process that needs more should make
[several clients](#lanes-and-the-floor).

## One key at 500,000 reads a second

From here on the machine is an EPYC with 32 virtual cores. Runs had 20 of them, while other work used the rest.

`workloads/hot-key.yaml` refused 39% of its reads. The profile had no hot function and little waiting for
locks. The loop and the bench's pacer each took about 1.8 µs a call, of the 1.6 µs available, and nearly all of
it was cache misses: a call was written by the caller's core, found by chasing a list, and ended on a third
core. Once behind, the loop admitted 131,000 calls in one piece and then spent its time on their errors.

| Change, each on top of the last (one run each) | Refused | Other keys' p99 |
| --- | --- | --- |
| None | 39% | no answer |
| Identical reads share a get; callers append to trays; calls stay with the loop | 35% | no answer |
| A backlog goes in steps; an overworked loop leaves answers to other goroutines; [the bench's changes](bench.md#a-flood-of-hot-reads) | 0 | 3.6 ms |
| The same at `51c5da2`, with the file's full data and cheaper nodes | 0 | 2.65 ms |

The second and third rows had a twelfth of the rows. The changes of the third were not measured apart.

The margin is thin. Later, at a load average of 40 to 110, everything cost half as much again. Of 22 runs of these
and later builds, five refused reads, up to 6%, and other keys' p99 was never under 11 ms. No goroutine was saturated:
the two that receive the hot key's answers each worked half of the time, and probably waited for the dispatcher's lock.
A receiver that is behind now takes up to 2 MiB for each turn at that lock, and a flood is never polled. In two
alternating pairs on that busy machine, other keys' p99 was 11 and 14 ms with these changes. Without them it was 31 ms,
and the other run refused 1.3%.

Sharing is sound because the get leaves after each of its reads began. It halves this load and no more: the
other half is in sessions, whose tokens name some hundreds of versions of the row. Joining their tokens into
one get was rejected, since a lost write would then be reported to sessions that never saw it. Only rows are
shared. After any other ending the followers ask for themselves, as the leader's deadline may be the cause.

### Where the other keys' time went

Their p99 was 3.8 to 7.1 ms, and the guess was that they queued behind the flood in the one loop. Stamping each read at
each stage showed otherwise. In most seconds of the flood a hit's p99 was 1.0 to 1.3 ms, against 0.8 to 1.4 without it.
The tail came in episodes, and most were [the bench's own page faults](bench.md#huge-pages-stalled-the-callbacks).

Three alternating runs of hot-key.yaml on 18 processors of a shared machine. None refused a read.

| Build | Other shards' p99, ms | Ordinary reads' p99.9, ms | Nodes, cores |
| --- | --- | --- | --- |
| Before | 2.6, 3.4, 3.7 | 8.8 to 18.6 | 1.09 to 1.12 |
| **The bench claims its pages first** (`057dd98`) | 2.2, 2.6, 2.1 | 4.9 to 11.1 | 1.08 to 1.14 |
| And a second dispatcher for the flooded slot (`3996bb7`) | 1.9, 2.0, 2.1 | 3.2 to 4.6 | 1.14 to 1.22 |

Earlier runs gave 5.2, 5.6 and 2.4 ms before, and 3.2, 2.7 and 2.2 ms with the pages claimed. The second dispatcher was
removed, since the limit seemed met twice over without it. **That holds only while the machine is fast.** An hour later the same
work took 40% more CPU time in client and nodes alike, for a reason that was not found, and the flood then did queue:

| Build, on the slowed machine | Other shards' p99, ms | p50 of all reads, ms |
| --- | --- | --- |
| Before | 34, 25, 24 | 1.2 to 3.4 |
| Pages claimed (`4f21ef2`, in turn with the row above) | 18, 33, 8.1 | 1.7 to 3.6 |
| Pages claimed (between the two runs below) | 26 | 2.3 |
| And the second dispatcher | 4.1, 3.3 | 0.85 to 0.98 |

So one dispatcher misses the target on a slow machine, and the second was [built after all](#a-lane-for-the-flood).

On the fast machine, two kinds of episode remain. One is the bench's garbage collection, which takes 12 to 24 ms once or twice in a run. The other is
the hot row itself: one body in 200 has 4 to 16 KB, and until the next replaces it the flood is some gigabytes a second.
In a traced run, the longest episode began with a body of 10.6 KB, and the slow hits waited 9 to 14 ms for their answers.

**One of ten runs with claimed pages and one dispatcher refused 495 reads of the hot shard**, with "too many rows are waiting to be sent on this
connection". A node holds at most 16 MiB of rows for one connection's waiting reads, which a thousand reads of a large version
fill. That is the probable cause, but the row's size in that run was not recorded. It was [reproduced later](#a-flood-of-large-rows). On the slowed machine,
one run of the earlier build refused 199, with "too many reads are waiting on this connection".

### A lane for the flood

A slot with 5,000 reads in each of two nearby intervals of 50 ms starts a second dispatcher, which ends 5 s after the flood.
Nothing waits for it: a goroutine looks every 10 ms, and sends the slot's new reads there only while it reaches a holder.
A read never changes dispatcher. To end, the lane closes its inbox, callers that lose that race use the main one, and its loop
runs until its last read has ended. It shares the filler, `MaxReads` and `Stats`. It judges the nodes' health for itself, since
sharing that would need a common lock, and has its own count of failed fills.

Three alternating runs of hot-key.yaml on 24 processors of a shared machine, at load averages of 40 to 50 in the last two pairs.
None refused a read or had a violation.

| Build | Other shards' p99, ms (limit 5) | Hot key's p99, ms | p50 of all reads, ms | Nodes, CPU s |
| --- | --- | --- | --- | --- |
| One dispatcher (`e57a4e1`) | 5.1, 6.0, 4.7 | 16, 14, 5.7 | 0.86 to 1.12 | 26.6 to 27.5 |
| **With the lane** | 3.0, 3.0, 3.8 | 7.2, 22, 26 | 0.74 to 0.90 | 29.7 to 31.8 |

The hot key's own p99 was worse in two pairs of three, for a reason that was not looked for, and the nodes work about 15% more.
The machine was not as slow as in the table before, so those 8 to 33 ms were not measured again. Without a flood, twelve alternating runs of
`BenchmarkClosedLoop` gave medians of 4.4 µs a read before and 4.5 after on 16 threads, and 2.0 and 1.8 on one. Single runs varied twofold or more.

One run had 61 s of the flood, in which three of the four nodes were each killed for 3 s, and then each paused for 3 s. There was no violation and
no refusal, and other shards' p99 was 4.2 ms. The kills cost 0.03, 0.18 and 0.91 s of late reads, and the pauses 0.004, 0.80 and 0.25 s.
The hot key's p99 was 35 ms. The old build was not run beside it, so how much of that is due to the lane is not known.

### A flood of large rows

hot-key.yaml with every row at 12 to 16 KB, a tenth of the other load, 6,000 rows a shard and 10 s of flood reproduces the refusal.
A write makes the readers wait, and one fill then answers them all at once.

| Build | Refused at 160,000 hot reads/s, two runs | Other shards' p99, ms | Refused at 250,000, one run | Other shards' p99, ms |
| --- | --- | --- | --- | --- |
| One dispatcher | 29,723 and 10,323 | 12, 4.3 | 233,092 | 61 |
| With the lane | 898 and 412 | 3.2, 2.7 | 19,542 | 4.2 |
| **And asking again** | 0 and 0 | 2.7, 2.7 | 18,088 | 19 |

The client now takes "too many rows are waiting" as it does a redirection: it asks the other holder, and then both again until the
deadline. The node had the row, so the next get is likely to be a hit, and the node's bound is unchanged. The client knows the refusal by
its text, which a test against a real edge server pins. Letting waiters share one row in the node was not built: each answer is still copied
into the connection's output, so that would have needed pacing too.

At 250,000 reads a second, or 3.5 GB/s, asking again only moved the refusals to the limit of 8,192 waiting reads on a connection, and
latency was worse. That refusal is not retried, as it does mean overload.

## The main job

The library's share is the process's CPU time [less the bench's own](baselines.md#the-librarys-share). These are single
runs of 4 s in one series, at tramline.yaml's rates with a twelfth of its rows and four threads.

| `Linger` | Library, cores | Nodes, cores | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 250 µs, under `perf` | 0.82 | 0.84 | 0.49 | 1.9 |
| 400 µs | 0.55 | 0.73 | 0.59 | 2.3 |
| 1 ms | 0.50 | 0.67 | 1.09 | 3.5 |
| 2 ms | 0.36 | 0.55 | 2.24 | 4.9 |

Before these changes, at 250 µs, the library took 0.80 cores and p50 was 0.56 ms. The default is 300 µs, since 400 gave
a p50 of 0.93 ms on a busy machine. There, in one pair of runs against the same nodes, 300 µs took the process from 1.92
cores to 1.48, and p50 from 1.21 ms to 0.72.

At 250 µs a third of the process's samples were in the kernel, waking a core or being woken. What helped:

- **Sleeping on the thread** (package `nap`). Each wake-up through Go's poller also wakes a second thread, and
  resumes the loop on a cold core. Blocking in the kernel took the process from 1.93 to 1.82 cores, and p50
  from 0.69 to 0.64 ms, with the bench's pacer changed too. It holds a processor, so it stops when others wait.
- **Polling through a quiet turn.** The default interval was also the threshold for polling, so one empty turn
  ended it. The connections' goroutines took 8% of the samples, and now take 0.5%.
- **Fills between turns.** The slowest 1% of reads are misses, and each step of one waited for a turn. The loop
  now looks every 500 µs, and sends a fill's result at once. At 2 ms, p99 was 8.1 ms before, on a busier machine.

With two holders, any three of four nodes cover a batch, which saves a quarter of the writes. That [was tried later](fan-out.md), and lost.

## 1,000 goroutines again

`BenchmarkClosedLoop` on 20 processors, four runs each, and two for the chain.

| Design | Client µs | Million reads/s |
| --- | --- | --- |
| A linked inbox, calls in the callers' memory | 3.3 to 3.7 | 1.13 to 1.28 |
| **Trays, and touching each batch before it is handled** | 2.6 to 3.2 | 1.29 to 1.56 |
| Each woken caller wakes the next (`ea703b5`) | 1.9 to 2.1 | 1.10 to 1.21 |

On one processor the same loop costs 1.1 µs, so the rest is goroutines moving between cores. The chain keeps
them on one. It lost because it helps only callers that do nothing between reads, and would make any other
wait for the one before it.

Beside rueidis with a flush delay of 1 ms (`compare --preload`, one run each), a third is far off:

| `GOMAXPROCS` | Freshet, µs | rueidis, µs |
| --- | --- | --- |
| 2 | 2.1 | 2.5 |
| 4 | 2.8 | 3.0 |
| 20 | 3.7, and 4.9 before | 3.7 |

Both pay for spelling the key, allocating and checking the row, and waking the caller. One client's ceiling with
multi-gets (`BenchmarkCeiling`) did not move: 1.4 to 2.2 million keys a second, against 1.6 to 2.3 before.

## Lanes, and the floor

`compare --preload` on tramline.yaml, with `origin_limit` raised to shorten the preloading. These are medians and ranges of three
alternating runs on 18 processors of a shared machine. The floor is `null`'s loop: callers spell a key, park, are woken
125 at a time, and check a new row.

| Client | µs a read, `--procs 4` | Million reads/s | µs a read, 18 threads | Million reads/s |
| --- | --- | --- | --- | --- |
| The floor | 0.83 (0.77 to 0.84) | 4.8 | 2.08 (1.98 to 2.30) | 8.2 |
| **Freshet** | 3.06 (2.84 to 3.32) | 1.11 | 3.66 (3.24 to 4.47) | 1.22 |
| With the handover (`fa28377`) | 2.58 (2.44 to 3.19) | 1.28 | 4.05 (3.56 to 4.87) | 1.12 |
| rueidis, one connection and a flush delay of 1 ms | 3.60 (3.14 to 3.67) | 0.75 | 5.00 (4.27 to 5.08) | 0.62 |
| rueidis with its defaults (`rueidis@0`) | 9.66 (9.12 to 10.59) | 0.41 | 9.31 (8.96 to 10.16) | 1.38 |

Freshet takes 0.32 and 0.39 of what rueidis does with its defaults, and 0.85 and 0.73 of the tuned one. With 18 threads the
floor alone is over a third of the tuned one. With four it leaves 0.37 µs, of which the system calls take 0.19 and
admitting a read 0.17, before any answer is handled. So a third is out of reach for a call that blocks.

The handover sent a single get's result through a channel to the caller's stack, so that no waiter moved between cores.
It won 14 of 18 pairs of closed loops against constant rows, by about 5%, but lost every pair above with 18 threads, and was
removed. A `sync.Cond` in the waiter did no better.

Lanes were measured as several whole clients under `BenchmarkClosedLoop`'s 1,000 goroutines, three runs each:

| Lanes | µs a read, 4 threads | Million reads/s | µs a read, 18 threads | Million reads/s |
| --- | --- | --- | --- | --- |
| One | 2.3 to 2.7 | 1.1 to 1.3 | 2.9 to 3.7 | 1.1 to 1.3 |
| 2, by processor | 2.4 to 2.9 | 1.3 to 1.6 | 3.0 to 4.4 | 1.5 to 1.8 |
| 4, by processor | 2.5 to 3.2 | 1.2 to 1.6 | 3.8 to 5.2 | 1.7 to 2.0 |
| 4, by key | 2.9 to 3.2 | 1.2 to 1.4 | 4.1 to 5.5 | 1.7 to 2.0 |
| 8, by processor | | | 4.7 to 5.5 | 1.8 to 2.0 |

They save no CPU time, probably because Go moves a lane's loop, its receivers and its callers between processors as freely as
before. They buy half as many reads again for a third more CPU time each, which an application can have today by making
several clients. So they were not built.

## Large rows and TLS

`BenchmarkRows`, 16 goroutines, one run. CPU time for a key in µs, as client + nodes:

| Row | `Get` | With TLS | `GetMany` of 16 | With TLS |
| --- | --- | --- | --- | --- |
| 50 B | 15 + 6.8 | 16 + 15 | 2.2 + 0.9 | 2.1 + 1.3 |
| 400 B | 16 + 7.1 | 16 + 15 | 2.4 + 1.0 | 2.3 + 1.6 |
| 4 KiB | 16 + 6.6 | 19 + 17 | 4.2 + 1.6 | 5.8 + 4.5 |
| 60 KiB | 33 + 15 | 63 + 59 | 25 + 15 | 48 + 41 |
| 1 MiB | 381 + 433 | 896 + 883 | 614 + 709 | 1,300 + 1,324 |

Large rows cost their copies and their cipher. The anomaly was the last row, where multi-gets cost more than gets:
they were slow enough to be hedged, which added bytes. A row that arrives in vain now costs the budget one hedge for
each 16 KiB. In three pairs of runs that halved the hedges, and took 16% off the nodes' time. A buffer beneath TLS
saves about 6% at 60 KiB and nothing at 1 MiB. For small rows the gap is in the nodes, where TLS doubles a wake-up.

## Wrong guesses

- A mutex around the inbox seemed harmless. It took 23% of the CPU at 1,000 goroutines.
- A woken loop runs before the other callers do. On one processor that made batches of 2.4 reads, at
  5.3 µs each. Yielding once when many reads wait made it 158 reads, at 1.7 µs (one run).
- Looking at every waiting read each millisecond seemed cheap. With 100,000 waiting, sweeps kept answers
  from being handled, 88% of reads were hedged, and the backlog drained at 250,000 a second. With the
  times in a flat array and a budget for hedges, it is 3% and 920,000 (`BenchmarkBacklog`, one run).
- Sharing gets alone was expected to save the hot key. It moved the queue to the one goroutine that received them.
- Blocking reads that come in bursts get no linger, and cost the process twice what callbacks do. Keeping the interval
  through the empty turns between bursts saved 2%, and cost 8 goroutines in a closed loop a fifth of their throughput.
- A loop that slept for under a quarter of 4 ms counted as overworked. One preemption was enough for that, and
  polling was off most of the time. The window is now 16 ms.
