# A hit when nothing is saturated

**Problem.** At the real size each of 200 applications makes 10,000 reads a second. The library then took about 12 µs a read, against 1.1 when saturated.
The aim is 30 cores for nodes and library together, and the library alone had 24.

**The roofline.** A burst needs one write, one read and one sleep. [Those cost](roofline.md) 13.5 and up to 37 µs, and a row costs 0.2. So with bursts of ten the floor is 2 to 5 µs a read, by the machine,
and only larger bursts lower it. `make compare` ran the floor at 1.6 µs in the applications and 1.7 in the servers.

All figures here are from 32 virtual Xeon cores at a load average of 70 to 130, on half of which a measurement had priority. Counts are steadier than times.

## Where it went

These are from a generator's profile at [the real size](where-the-time-goes.md), of 263 s with the bench's own work, and from the machines' counters in that run.

| | Share of the generator | Cause |
| --- | --- | --- |
| Writes and reads | 10% | One of each a millisecond, although a reply took 5 to 10 ms |
| Go's scheduler, for all of the process | 18% | A wake-up for each write, each reply and each alarm |
| The alarm | 11%, half of it in those writes | It went off whenever replies paused for 3 ms, and for each miss |
| Merging tokens | 6% | Each answer of a multi-get had the whole token parsed, sorted and spelled |
| Taking an answer in | 6% | Waits for the call's memory, which another core had written milliseconds before |
| `Session.Commit`'s stand-in | 5% | See [application-cost](application-cost.md). `Session.Write` has none. |

Nodes held 68,600 reads a second, for 28,300 fills and 17,900 copies. A miss takes three or four round trips, and was hedged after three. So we take most of the difference for hedges that found the row missing again.

## Fewer writes on a slow network

| Option | Why not, or why |
| --- | --- |
| A `Linger` that grows with the round trip | A client that reads seldom would wait for up to a whole round trip. And any reply sets the gathered reads off, so the writes under way never become fewer. Not built. |
| **At most three writes under way.** Further reads leave with the reply that makes room. | A lone read never gathers. The reply's goroutine is awake already, so a write costs no wake-up. |

Three writes can be bunched, so a read that comes half a round trip after the last write leaves all the same. The alarm is set later by as much, and is put off only when half of its time has gone.

`go test ./test/goclient -run '^$' -bench SlowNetwork -benchtime 1x` has ten applications and one node, whose replies are delayed. These are three runs in turn of 811cf404 and 3cba7a39. The generators alone take 0.42 cores.

| Delay | | Reads a write | Applications, cores | Node, cores | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 6 ms | Before | 12.1, 11.8, 12.4 | 0.83, 0.79, 0.70 | 0.172, 0.161, 0.145 | 7.3, 7.4, 7.2 | 11.0, 10.9, 11.7 |
| | After | 20.6, 20.8, 21.1 | 0.65, 0.56, 0.63 | 0.128, 0.114, 0.125 | 7.7, 7.7, 7.7 | 12.0, 12.1, 12.4 |
| 2 ms | Before | 11.9, 11.8, 12.2 | 0.84, 0.80, 0.82 | 0.165, 0.164, 0.150 | 2.6, 2.6, 2.6 | 6.3, 5.0, 6.7 |
| | After | 12.0, 11.7, 12.5 | 0.83, 0.72, 0.79 | 0.169, 0.154, 0.161 | 2.7, 2.6, 2.6 | 6.0, 5.3, 6.9 |

So at 6 ms there are 42% fewer writes, the library takes about half as long and the node a quarter less. **The price is 0.4 ms of the median and 1 ms of the p99, for a busy client.** This rig's network does not get quicker with fewer packets, as the real size's may.
At 2 ms no reads gather, and the tenth that the library saves is that of fetching a batch's calls ahead, which is in the same commit. A client that sets `Linger` keeps the old rule.

## The other changes

| Change | Its own gain |
| --- | --- |
| A read that a node holds is hedged four usual round trips later (e8dc1e80) | By a made-up clock with round trips of 6 ms, after 45 ms and not 21. On one machine the difference is under 1 ms. |
| If it can have no hedge, it is not looked at until it is late (4f61ec2a) | A local reader's 45 misses of 20 ms set the alarm off 360 times, and now under 45, by a made-up clock |
| A client that seldom writes has each reply put the alarm off (the same) | `Applications/lone`: 7.5 to 7.6 sleeps a read became 7.0 to 7.3, and 148 to 167 µs became 140 to 154, generator included |
| A session merges tokens as text, a shard at a time (f74f6121) | `SessionAdvance`, six keys with a part each: 14.0 µs became 5.1, in the best of twelve runs |
| Tokens are measured without being spelled, and the usual one skips the general sort (71aefa9c) | The same: 5.1 became 3.8. Resuming a session of ten parts: 3.5 became 2.1. |
| `Parse` does not copy its scanner (292da986) | That copy was 2.3% of a node's time for hits with tokens |
| A node reuses the waiters of misses (7a485c12) | They were 4% of a cold node's garbage |
| A batch's routes are fetched ahead (e402391c) | That wait was 0.19 µs of a hit's 2.2 at the real size. With four shards the table is small, and nothing shows. |
| No structure of a hit is built aside and copied (93a7ba17); the table of shared reads has a bitmap (97a675b8) | Stalls of 0.25 µs a read here, and 0.18 at the real size |

The last four rows give what a profile showed before the change. This machine's noise is larger than each.

## Tried and left

| Idea | Result |
| --- | --- |
| Reading a token's fields eight bytes at a time (b1e4accb) | 163 to 189 ns a part, against 100. Each field's length then waits for the last one's, where the processor guesses the end of a loop over bytes. |
| The same only while all eight are digits (e2bcf30d) | 9 ns less, which is 1% of a hit, for 100 lines |
| Fetching a long record's last lines once its header has come (6f52d451) | 0.76 µs a hit against 0.77 |
| One goroutine for all clients of a process | Go wakes up to two threads when its poller finds a second goroutine ready, which is 6% of the generator. But only the bench has ten clients in a process. Not built. |
| Holding back a lone "pending", so that a miss takes one packet | At the real size a miss takes longer than a client waits for a sign of life. Not built. |

**Wrong guess: one slow function is left.** Of 3.7 µs a read at `forty-apps.yaml`, the kernel's write and read have 1.3, and Go's scheduler 0.5. The rest is in forty functions, none over 0.17, each of which finds its memory cold.

## At the real size

One run of 01ccd6c7, beside two of 811cf404 on other machines. A bare round trip took 10 to 14 ms in the median. Cells are µs for each read in one generator's profile, where a sample goes to its innermost frame that is the library's or the bench's.

| | The library | Its commits | Go's runtime, for both | The bench |
| --- | --- | --- | --- | --- |
| Before | 10.5, 10.0 | 2.0, 1.9 | 3.0, 3.0 | 8.1, 7.9 |
| After | 5.9 | 2.6 | 3.7 | 5.4 |
| After, with local reads, in a run that refused many | 9.6 | 1.5 | 1.3 | 7.9 |

The bench's own part fell by a third too. It uses the same code for tokens, but the machines must explain some of that. A generator's machine sent 13,000 packets a second, with those of its writers, where an earlier run's sent 27,000.
Nodes held 10,000 reads a second more than they had fills and copies, and not 22,000.

**The aims of 30 and 20 cores are missed.** Over sockets the library alone still has 12, and 17 with its commits. What stands in the way:

- Its writes and reads take 1.3 µs, and its waits for memory about as much. Fewer writes would cost the median more.
- The alarm took 1.4 µs with the writes that it made, since some reply is late at most moments. Sweeps on a slow network are now a quarter of a round trip apart (9e13d725): 54 in place of 161, by a made-up clock. That came after this run.
- A local read waited 2.1 µs for its index and its record. We take that for walks of the page tables, since a node merges its pages slowly and the run was short.

## Forty applications

These are CPU seconds for 2 million reads of `baseline/forty-apps.yaml`, with `--apps 40 --procs 2 --tick 1ms`, in one round. The library's are the applications' less the 12.3 with no cache.

| | Servers | Library | Reads for each core, over Valkey's | Aim |
| --- | --- | --- | --- | --- |
| `valkey-local` | 5.6 | 15.0 | | |
| 811cf404, over sockets | 5.4 | 8.7 | 1.46 | 2 |
| 811cf404, with local reads | 1.9 | 4.7 | 3.1 | 6 |
| The floor over sockets; with local reads (another round) | 3.4; 0.4 | 3.3; 1.5 | 3.1; 11 | |

**Both aims are missed, and the changes above are not measured here.** Three tries of later code had not finished their cold start when the measurement began, because of other changes to the nodes.
We expect little: replies take 0.2 ms, so no reads gather, and there are no tokens. At half of this size, fetching ahead showed no gain above the noise.

Twice Valkey's rate allows 10.3 s. The floor has 6.7, and a node's feed and probes take about 1.9, as with local reads. That leaves 0.85 µs a read for all of our code at both ends, which has 2.7.
Six times allows 3.4 s, of which the feed and the floor's reading alone take all. So that aim needs a cheaper feed at 2,500 writes a second. Valkey's client also waits 1 ms to fill its batches, and its p50 is 1.2 ms against our 0.7.

The new client does not lengthen that cold start beyond the noise. Against nodes of 811cf404 it had 0.81, 0.89 and 1.12 million reads refused in 8 s, and the old client 1.07, 1.22 and 0.61, in turn. One earlier run of the new client had 1.24.

## The tail

These are one run each of tramline.yaml in tmpfs, with 22 s of warm-up and 15 s measured, in turn, with `--cache-mb 512 --breakdown`. Cells are p50; p99, in ms.

| | A hit | A bare round trip | The p99s' ratio |
| --- | --- | --- | --- |
| Release 0.5 | 0.18; 0.88 | 0.03; 0.27 | 3.3 |
| With the changes above | 0.17; 1.10 | 0.03; 0.39 | 2.8 |

**So no gain is shown, and the aim of 0.4 of release 0.5's p99 is missed.** That would be 0.35 ms, which is what the bare round trip takes here. A later run stamped each hit at each stage:

| µs | Until it is sent | Until the node has it | Until the client has the answer | Until its callback | All |
| --- | --- | --- | --- | --- | --- |
| p50 | 45 | 37 | 81 | 38 | 236 |
| p99 | 458 | 373 | 527 | 255 | 1,322 |
| Of the slowest 1%, those whose longest stage it was | 38% | 26% | 30% | 6% | |

Each of the first three stages wakes a thread, and has about the p99 of a bare round trip, which was 400 in that run. So the tail is the machine's wait for a core, three times over. Only the first wake-up is the library's choice.
A caller that wrote by itself would spare it, but [splits each burst in two](client-wake-ups.md#no-clock), for 15% more CPU time in the applications and 60% in the nodes.

`make compare-hits` had 0.61 of Valkey's p99 beside the feed, and 0.64 of its p50. **That does not show the aim of 1.5:** the floor's own p99 was 4.2 ms, so all three were the machine's.

## Hits for each core

With a million rows and batches of 32, on a core that others shared, a hit took 0.77 µs against Valkey's 1.52 and the floor's 0.41 (21 turns, at e8dc1e80). With a token that differs from the last it took 1.08 against 1.47 (five turns, before the changes to tokens).
**The aim of 2.2 is missed with tokens.** This is where those 1.08 went:

| The kernel, with interrupts | Waits for the record, and its copy | The token: parsing; judging and passing on | All else |
| --- | --- | --- | --- |
| 0.39 | 0.20 | 0.16; 0.07 | 0.26 |

Half of Valkey's time would leave 0.14 for the last two columns, which have 0.49. Parsing is now 0.02 less, and both trials above gained no more. A token in binary would only move the parsing to the client.
A memory of recent tokens would suit this rig, which has two, and no application.
