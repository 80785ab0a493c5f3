# Answering under pressure

A cache meets overload on the day that it matters most. Three rules cover what was found:

1. Every queue is bounded, and sheds early what it cannot answer in time.
2. Proofs and the feed go first.
3. What is scarce is shared fairly.

Memory for connections and waiting reads is in [node-memory](node-memory.md).

## Thousands of TLS dials at once

5,000 clients dial a node that has two cores and an RSA certificate. Each gives up after 1 s, and dials again. Every handshake had a goroutine, so all
of them shared the cores, and nearly none was finished within its client's second.

| Option | Why not, or why |
| --- | --- |
| Limit how many connections may be in a handshake | Silent clients would hold all the places. Not built. |
| Limit how many compute, oldest first | Once the queue is a second long, each signature goes to a client that is just giving up. Not built. |
| **Limit how many compute, newest first, and skip those that have hung up** | A turn begins when the client's hello is whole, and ends when the reply is ready. |

| One run each, on a crowded machine | Connected | Seconds | Failed probes |
| --- | --- | --- | --- |
| c2c423e | 23 | 14, when we stopped | 3 |
| With turns | 5,000 | 8.6 | 0 |

`BenchmarkDials` in `test/scarcity` compares a storm with the same handshakes made four at a time. Patient clients take 1.1 times as long. Hasty ones take 1.5 to 2.2 times, and up to 2.8 while the machine's host was
taking its processors away. The difference is the 40,000 to 80,000 dials that they abandon: to accept one and read its hello costs 45 to 70 µs.

## Pipelines of misses

A read that has to wait costs about twenty hits. With 900 connections that each pipelined 9,000 of them, one round of the event loop took seconds, and
the node's own probes and polls waited for it. A connection now gets 32 such reads a turn, and its further turns come after all other work, for 1 ms a round.

| A modest client's hits in 4 s, beside 900 pipelines of | Before | Now |
| --- | --- | --- |
| Strict reads | 1 or 2, the slowest in 3.2 s | 180, the slowest in 0.5 s |
| Absent keys | 1, in 4.9 s | 138, the slowest in 0.1 s |

These are single runs on a machine with three times more work than processors.

## More clients than descriptors

Under `ulimit -n 1024`, 1,100 idle clients left a node unable to answer `/metrics` or to redial the store. The limit on clients is now
the descriptors less a reserve, and the excess is told so. It costs a read nothing.

## More reads than a node can serve

**Problem.** Twenty Go clients offered a node 400,000 reads a second, of which it could serve 250,000, and nothing was answered. Gets queued in the sockets until
each was older than its caller's timeout. The node served every one, too late, and its status showed only hits.

| Option | Verdict |
| --- | --- |
| The node drops gets that are past their deadline | It cannot tell how long one lay in the kernel, and parsing a get costs much of what a hit does. Not built. |
| A fixed limit on a connection's gets | Any number is too small for one client or too large for 5,000. |
| **A window that follows the replies' delay** | Chosen. The excess never leaves the client. |

A connection's *window* bounds the gets that have had no reply. It starts at 256, and doubles in a round trip while replies are quick. It halves, down to 256, while they take
over a fifth of the timeout, and down to 8 while they take over half. It never grows past twice what is in use, or idle clients would all hold large windows when an overload began. Reads past the window go to another
holder, or wait in the client. One is shed once it has waited half its time, or at once if a standing queue would take a quarter. A burst that can be served in time
is therefore never shed. Pings carry the count of shed reads, so that the node's status shows them.

`go test -run '^$' -bench Overload -benchtime 1x ./test/goclient` has ten applications and a node of one processor that can serve about 47,000 reads a second.
These are medians of three alternating runs, on 32 EPYC vCPUs, of a first version that kept replies within 100 ms.

| Offered, a second | Answered before | With windows | Their p50; p99, ms |
| --- | --- | --- | --- |
| 40,000 | 40,000 | 40,100 | 0.7; 12 |
| 100,000 | 9,900 | 47,400 | 250; 490 |
| 500,000 | 1,000 | 47,000 | 360; 600 |

The final rules had three runs on a busy machine, where the node got 82 to 100% of a processor. They answered 46,000 (37,600 to 46,900) at 100,000 a second,
and 41,700 (36,500 to 46,400) at 500,000, with a p50 of about 0.5 s.

**Getting back to normal.** `test/scarcity` overloads a real node with rows of 16 KB, and then offers half of its capacity. At first replies still took 160 to 600 ms three seconds later.

| Change | Effect |
| --- | --- |
| Once a client sheds, its own queue is kept to a 32nd of the timeout, not a quarter | The slowest replies of an overload fell from about 800 ms to 500. Two runs of three still did not recover. |
| A connection whose socket is full gives its output buffer back to the pool | It used to drop it, and growing new ones took a quarter of the overloaded node. So a node with a queue was slower than one without, and stayed behind. Normal after 0.5 to 1.3 s in six runs. |
| Windows grow by a quarter, not double, once replies take 50 ms | Peaks of 340 ms against 450 to 530, and normal after 0.4 to 1.3 s. That is within the noise, and windows opened too slowly on a slow network. Not kept. |

**What remains.** An overloaded node gave 68,000 to 120,000 of those rows a second, where callers that wait for their answers got 87,000 to 164,000. It is busy all the time in both, and no longer allocates. Its own copying of rows falls from 30% of its
time to 18%, and most of the rest is system calls. We take it that bytes which queue in sockets have left the processor's cache. The two runs that did not recover were among those with the highest capacity, so "half" was about 80% or more of what a node with a queue can do.
Shorter queues would help, but [a slow network](scale.md) needs the wide windows.

**Wrong guess: a late reply means a long queue.** The first version shed 75 to 85% of Tramline's real load after a cold start, while the nodes were not even saturated.
It had passed every trial with one node, where the guess is true. We found three faults by reasoning, and fixed them together:

| Fault | Fix |
| --- | --- |
| The slowest reply of a batch set the window, so a pause of the node or of the client shrank it to 8, and it grew only below 50 ms. | The quickest reply counts, and the thresholds are those above. |
| A node that took over 2 ms passed reads to any idle one, so each read became a packet. | Only a count of reads in flight moves them. |
| Replies over 3 ms made every node look silent, and leaving a silent node is free, so a read could visit them all. | The hedging delay adds three times the usual delay of replies, and a third node is paid for from the budget. |

**Nothing else may feed the load.** Hedges and retries go only where a window has room. Asking a second holder after a refusal used to double the load of a shard at its
origin limit. It now comes from a budget of one read in ten, which is paid back whenever the second holder helps. Redials back off to 600 ms, and a node that has
accepted a connection gets 10 s for the handshake: clients that gave up after 1 s wasted its work.

Clients of the last release have no window, and can still drive a node to answer them late.

## One sick shard

A connection could have 8,192 reads waiting at a node, whatever their shards. One frozen shard filled that, and 28% of a healthy shard's misses were refused.
The limit is gone: memory is bounded by the node's pool and by each shard's own queue. A get that the node has called pending leaves the client's window too.
`TestReadsThatWaitOnOneShardCrowdOutNoOthers` has a miss answered behind 20,000 that wait.

## A cold start that is short of CPU

**Problem.** A read that waits costs about twenty hits, and a cold tier's reads all wait. Nodes took every one in, held it for a second, and then refused most. That left no time for
proofs and fills, so the cache never warmed. Five nodes on four cores, each offered 100,000 reads a second, answered 0 to 2% for as long as we ran them. [The real size](scale.md) failed likewise.
A profile had no single culprit: taking misses in, sending their hops and wants, rescanning them and allocating for them each took 10 to 15%.

| Option | Verdict |
| --- | --- |
| Stop reading clients' sockets while timers are late | Holds up hits, which are cheap, and clients then close their windows. The limit of 32 misses a turn already did this by accident: see below. |
| Give each node a fixed part of the origin limit | Load is seldom even, and a burst at one node would be refused with permits to spare. It does not help when CPU, and not the limit, is short. |
| Shed whenever a shard has a backlog | The guard could no longer rank all keys, which [late streams](lag-policy.md) and [fairness](fair-permits.md) rely on. A failover's reads would be refused where they now wait. |
| Let a miss skip its shard's lock (af4f223) | Made it far worse, since that wait was the only brake. |
| **Shed what a shard will not answer in time, once the node feels the backlog** | Chosen. |

It took three changes.

**1. A gate for each shard** (`cache/gate.go`). A shard has a *backlog* if more reads wait than it answered in the last half second. It gets a gate if 16,384 reads wait on the node, or if the node's timer is late
and the shard is refusing reads anyway. So a busy machine alone sheds nothing. The gate lets that half second of reads wait, and less while the timer is late. Any other miss is refused before it takes a lock, allocates or sends.
The last of the room goes to hot keys and to clients with few reads waiting. The five nodes then answered 5, 20, 26, 39 and 46% in their first seconds, and 71% by the 17th (one run; the generator fell behind in both).

**2. Misses must not hold up hits.** On three starved cores the gate did almost nothing, and a trace of its state showed why: only 300 reads were waiting. A connection gets 32 misses a turn, a turn came
every 100 ms or so, and the real queue stood in the socket and in the client, hits and all. Now, on a swamped loop, a turn's further misses are refused, but only for a client that has reported shedding reads.

We considered two other triggers. "The connection has been paused for most of a second" also holds for a healthy client that keeps a thousand strict reads in flight. The age of
its unread input says too little, since most of the wait is in the kernel.

**3. A waiting read costs nothing until it is due** (`cache/agenda.go`). At the real size, the first version ended the collapse but never got warm: 70,000 fills a second of 256,000 allowed. Each 4 ms the node looked at every
key that awaited a hop, which took 28% of its main loop. That made the timer late, the gates narrowed to 8 reads a shard, and with 200 ms for a miss, 8 at a time cannot use the limit.
Keys are now in a heap by their next deadline, and a gate narrows only to 32. **Our wrong guess** was that a late node should always do less. Fills are the one thing that ends a cold start.

`cold-short-of-cpu.yaml` cut to 8 shards, with three nodes and the store on three cores of a crowded machine. Percent answered in each run:

| | Second 2 | 5 | 10 | 15 | 20 | Largest fall from one second to the next |
| --- | --- | --- | --- | --- | --- | --- |
| The gate | 9, 3, 18 | 3, 12, 37 | 15, 12, 73 | 36, 4, 35 | 45, 14, 8 | 26, 10, 36 |
| And excess misses refused | 27, 36, 42 | 57, 61, 70 | 67, 74, 80 | 74, 80, 86 | 83, 86, 93 | 24, 2, 0 |
| And the heap, with wider gates | 49 | 73 | 84 | 93 | 94 | 3 |

The whole workload, with nodes and store on five cores of a machine whose host was busy, in two alternating runs of each:

| | Second 2 | 5 | 10 | 15 | 20 | Largest fall | Fills a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2af94d5 | 30, 19 | 32, 29 | 38, 58 | 64, 37 | 55, 48 | 16, 32 | 8,000 to 32,000 |
| With all three | 14, 53 | 47, 66 | 57, 73 | 83, 92 | 78, 87 | 8, 7 | 3,000 to 20,000 |

So shedding answers more from fewer fills. Answers still dip when the node loses processors, since fewer misses are then let in.

**The gate broke fairness at first.** Beside a flood, 3 to 7% of a modest client's misses were refused, where none had been. We found three ways for that to happen, and closed them together. A new gate finds
a backlog far above its room, so the modest now get room above that. A limit of 16 waiting reads made any client immodest after a hiccup, so it is now also a quarter of the shard's. And the guard hears of
few of a gated flood's misses, and could take it for modest, so the node no longer names that client. The benchmark's own process was also stalling, so we cannot say what each gained.

A gate now [narrows to 32 only if the node's proofs are old](calm-refusals.md). With no gate anywhere, all this costs a miss one atomic load, and a hit one store.

## Losing a node at 70%

`BenchmarkKill` finds the highest rate at which six nodes of one core answer nine reads in ten within 10 ms, offers 70% of it, and kills one. In the two runs whose course we looked at, the mean reply did not rise at the kill.
Over six runs `lost_s` was 0.02 to 1.05, beside 0.04 to 0.17 for the same time before it. So the tier does not collapse, but this machine's noise is larger than the target of 0.05. We did not find out what happened in the worst run.

A first version took 70% of what callers get who wait for their answers. That is more than the nodes sustain: replies took 200 ms before the kill, and `lost_s` was 4 to 5.

## A scarce origin limit, and scarce memory

These have files of their own:

- [fair-permits](fair-permits.md): sharing the origin limit between clients, multi-gets that succeed or fail whole, and a keeper that is throttled.
- [copies](copies.md#eviction): what stays when memory is full.

## Overload among faults

The simulator's scenario `Overload` floods the shards with misses, and starves nodes until they shed, while nodes and members fail at random. In 200 seeds it refused 2.6 million reads and broke no promise.

On real servers, `workloads/faults/overload.yaml` does the same. One run at a quarter of its size, on a crowded machine, broke no promise, shed 22% of reads, and peaked at 998 of the
1,000 origin reads allowed in a second. It was back to normal about 5 s after the load fell. The generator could not keep up in that run, so it says nothing of latency.
The soak has phases of overload too.
