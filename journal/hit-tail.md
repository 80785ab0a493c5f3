# Why a hit waited beside a heavy feed

**Problem.** Hits have [loops of their own](hit-loops.md), yet in the [tenfold rig](tenfold.md) their p99 was 20 to 140 ms, against a target of 1. Nobody knew what they waited for.

**Choice.** The keepers' logs lie in blocks, so the collector ends sooner. Giving each loop of clients a processor of its own was built, and [dropped](#on-an-idle-machine): aac90d6f, 0f3e808f and ef27eea6 have it.
**The target was not reached.**

The first runs are of half the rig, on a machine with a load average of 70 to 130 on 32 cores. The rig had a higher priority than the other work.

    tenfold -cores 7 -threads 2 -nodes 10 -shards 320 -rows 1500000 -changes 200000 -misses 50000 -reads 500000 -stages reads

The clients' own threads were often 1 to 5 ms late at p99. So the rig now also prints *clear* latencies, of the hits whose client was not held up. Old and new builds had that column alike.

## What it waited for

Go's execution trace gave each loop's states, in one run on six cores.

| Suspect | Share of a client loop's time |
| --- | --- |
| **Runnable, with no processor** | **22%,** for up to 19 ms |
| A partition's lock, or that of the list of uses | 2% |
| The collector's mark phase, in which it takes every idle processor | 6%, for 120 ms at a time |
| A miss on its connection, a stale horizon, the node's loop | None seen |

While the node's loop is swamped, its tasks are dozens of goroutines. [For their sake](real-size.md) every loop gave its processor up for each sleep, and then queued behind them. Go has no priorities.

The roofline is a wake-up and a batch, about 50 µs. It needs a processor and a core to be free at any instant.

## Options

| Option | Its own gain | Verdict |
| --- | --- | --- |
| **A loop brings a processor** | Runnable 1 to 2% of the time. In three pairs the p50 went from 91, 193 and 175 µs to 67, 58 and 89, and the p99 from 5.6, 6.7 and 15 ms to 5.2, 6.4 and 9.3. | Kept at first. It cost 4 to 20% more CPU time in those pairs, probably since a loop that wakes at once finds fewer batches waiting. |
| Loops keep their processors, and add none | Clear p99 5.6 and 6.1 ms, against 4.1 and 3.7 | Not kept. A loop must yield every 7 ms, and then queues again. The feed would also be short of cores. |
| They add one between them | 4.1 and 2.9 ms, in the same rounds | Not kept, for the second reason |
| **The bell is rung with the loop's lock free** | A loop had woken only to wait for that lock 50 times a second. Not timed alone. | Dropped with the first |
| **A slice of 300 µs** (`sched_setattr`) | Long waits for a core came to 1.4 s for 2.1, in one pair. The p99 fell in seven pairs of ten, and rose in three. | Kept at first, on weak evidence. It needs Linux 6.12 and no privilege. |
| **Logs in blocks** | Marking takes 50 ms for 74 to 125, and the collector 0.05 cores for 0.12. 20,000 commits are under 5,000 objects, and not 60,000. | Kept. Each small row is copied once more. |
| **Work that has left the loop takes turns,** so that cores stay free | The clear p99 fell in seven pairs of eleven. Misses waited longer in eight, at worst 11.5 ms for 2.5. | Kept at first for nodes of over four cores, since the added processors would otherwise overfill them. A wait of 30 ms lifts the bound for a second. No cold start was timed with it. |

These are the four rounds in which the machine was calmest, so that the clients were under 0.1 ms late. The last two columns also have the blocks and the slice.

| | Before | Own processors | And turns |
| --- | --- | --- | --- |
| Hits' p50, µs | 51, 67, 92, 51 | 69, 54, 43, 46 | 46, 53, 50, 51 |
| Hits' p99, ms | 1.1, 3.2, 7.6, 2.0 | 3.0, 2.4, 3.3, 3.2 | 1.5, 3.1, 3.0, 1.9 |
| Misses' p50, ms | 1.4, 1.7, 2.1, 1.2 | 2.4, 2.1, 1.7, 1.5 | 1.9, 2.4, 2.9, 2.0 |
| Cores | 3.37, 3.53, 3.46, 2.75 | 3.76, 3.27, 2.92, 2.54 | 3.23, 3.03, 3.10, 3.52 |

So **with its cores to itself the old build was often as good, and its misses were quicker.** The gain is in the bad runs. In nine crowded rounds the old build's clear p99 was 5 to 17 ms.
With own processors it was 3 to 10, but for one run of 27.

## What stands in the way

A loop that read its own `schedstat` after each round found that **four fifths or more of its long delays were waits for a core.** Its own work and locks were 1 to 2%, and the rest came with a change of thread.
Yet the node's threads ran on all seven cores at once for under 1% of the time. So other programs had those cores, and the kernel finds no idle one for a thread that wakes.

The collector also fills every core for about 1% of the time.

## On an idle machine

de3c3172 has all of the above, and was run in turn with itself less those three commits, on 32 idle cores. The rig was whole: `tenfold -cores 8 -threads 4 -partners -stages reads`.
The cold start is `forty-apps.yaml --apps 40` on 16 cores, at twelve times the origin limit.

| | Own processors | Without |
| --- | --- | --- |
| Hits' p50, ms | 1.3, 1.6, 1.5 | Collapsed, 0.55, 0.55 |
| Hits' p99, ms | 29, 42, 48 | Collapsed, 15, 21 |
| Cores | 7.2, 7.2, 7.3 | 7.7, 7.5, 7.7 |
| Seconds of the cold start with refusals | 6, 7, 7 | 8, 4, 4 |

So the design lost on both, and it had also ended Go's following of a container's CPU limit. The run that collapsed fell 6 s behind the feed and absorbed 13%. It was the machine's first, and its cold start was slow too,
so we suspect memory that the host had yet to back. But it shows that **this load leaves a node of eight such cores no room:** it takes 7.5 of them, where the target is 5, and that is why hits wait.

## Wrong guesses

- **That the bound on peers' batches (16147436) was the remedy.** It probably only shortened the queue for processors in which hits stood.
- **That a processor of its own would be enough.** It moved the queue from Go to the kernel.
- **That a loop could reserve its processor itself.** `GOMAXPROCS` waits for the collector, and held a new loop for 34 ms.
