# How the Go client sends

**Problem.** A thread's wake-up costs as much as 200 rows ([roofline](roofline.md)). At Tramline's shape an application makes ten reads a millisecond, and the
[earlier client](client-batching.md) sent each to the node that held its key: nearly every read was a packet and a wake-up at both ends. To save some, its
sending loop slept up to 300 µs between batches, which a handler with three reads in a row pays three times.

**Method.** `go test -run '^$' -bench Applications -benchtime 1x ./test/goclient` starts applications as processes of four processors, each making 10,000 reads a second, in front
of real edge servers with a constant row of 570 bytes. Figures are medians of three alternating runs on 32 EPYC vCPUs with nothing else running. Cells are
applications' cores; nodes' cores; p50; p99 in ms, from the moment of the call. The generators alone take 2.1 cores with 40 applications, and 0.7 with 12.

| | 4 nodes, 40 applications | The same, a goroutine for each read | 20 nodes, 12 applications |
| --- | --- | --- | --- |
| Before, with two copies | 9.6; 2.9; 0.28; 0.8 | 15.8; 4.3; 0.79; 5.5 | 5.4; 3.4; 0.41; 3.2 |
| Full copies, and a client stays with one node | 6.1; 1.2; 0.21; 0.6 | 13.7; 2.0; 0.38; 1.2 | 1.9; 0.6; 0.18; 0.4 |
| **And no read waits for a clock** | 4.6; 1.1; 0.19; 0.5 | 10.7; 1.6; 0.48; 1.1 | 1.5; 0.5; 0.16; 0.3 |

The floor for the first column, with no feed, took 3.25 cores in the same runs. Less their generators, we went from 3.2 times that to 1.14.
The second column stays far above it.

| Handlers with three reads in a row | 300 a second | 10,000 a second |
| --- | --- | --- |
| Before | 0.16; 0.09; 1.8; 16 | 0.90; 0.52; 0.83; 1.6 |
| **Now** | 0.13; 0.06; 0.42; 1.0 | 0.43; 0.16; 0.77; 1.3 |

We did not look for the cause of the old client's slow handlers at the low rate.

[unhurried-hits](unhurried-hits.md) has what came later: gathering on a slow network, and the alarm.

## One node

Each client ranks the nodes by a hash with a seed of its own, and reads from the first that holds the key. Nothing is agreed between clients, and a node's arrival
moves only the clients that rank it first. With two copies the slot's own order stays, as [covering a batch with fewer nodes lost](fan-out.md).

Chance gives some nodes too many clients. So a read goes to the next node when the first has 128 in flight, [if that one is quicker](#a-slow-network-scattered-the-reads).
That also replaces the counting of each slot's reads, by which a hot key used to be spread. Connections that carry no reads are pinged every 2 s rather than four
times a second, since each ping wakes a node.

**Wrong guess: a read should also leave a home whose replies are slow.** When all nodes were slow, each read went to whichever was idle, and every client talked to every
node again. See [overload](overload.md#more-reads-than-a-node-can-serve).

## No clock

A read leaves at once unless a write is in flight. It then leaves when any reply comes, or with the first read to come after `Linger`. The reply wakes a goroutine
anyway, so gathering costs no wake-up. Hedges need a timer, but each batch puts it off, which in Go wakes nobody. It used to fire every millisecond.

Who should make the write? Each was tried alone:

| Choice | Chosen | The other way |
| --- | --- | --- |
| A callback's read wakes the loop, rather than its caller writing | 4.6; 1.1; 0.19 | 5.3; 1.8; 0.31 |
| A caller that waits writes by itself, rather than waking the loop: 40 applications | 10.7; 1.6; 0.48 | 11.6; 2.0; 0.82, noisy |
| The same, for 300 handlers a second | 0.13; 0.06; 0.42 | 0.16; 0.08; 0.54 |
| After bursts, that caller first yields to ready goroutines: 40 applications (a slower hour) | 12.7; 1.6; 0.47 | 12.6; 1.9; 0.53 |
| The same, for 10,000 handlers a second | 0.54; 0.18; 0.85 | 0.57; 0.21; 0.91 |

**Wrong guess: callers should always send.** The first read of a burst then leaves alone, and the other nine need a second round trip. A caller that does not wait
is about to ask again, and the loop's own wake-up is just long enough to catch the rest.

## What went, and what stayed

| Part | Verdict |
| --- | --- |
| The pacer, `nap`, and the loop's own polling of sockets | Gone with the clock. `nap` remains in the load generators. |
| Touching a batch's memory before handling it | Gone. It gained 8% with 1,000 goroutines in a closed loop, and nothing with 64. |
| A second dispatcher for a flooded slot | Gone. A flood now spills onto other nodes' connections. We did not measure its removal alone. |
| `rawio`, whose system calls do not tell Go's scheduler | **Stays.** With ordinary calls the 40 applications took 10.0 cores rather than 4.6, as each call wakes the runtime's monitor thread. |

Closed loops on 32 processors, with two copies, in µs between reads: 64 goroutines went from 7.3 to 5.4, and 1,000 stayed at 1.4 to 1.5. Eight got slower, from 26 to 30.

## A slow network scattered the reads

At the real size, hits took 214 ms while the nodes were half idle. At 10,000 reads a second, 128 in flight is only 13 ms of delay, and the network had that much.
Reads that were passed on lost their shared packets, so the network slowed further, until each client had 128 in flight at 17 nodes.

| Option | Why not, or why |
| --- | --- |
| The node says when it is crowded | It cannot see what waits in its sockets, or a full link of its own. Not built. |
| Never leave home | Chance overloads some nodes, and a lost node makes that worse. Not built. |
| **Go only to one of the next two nodes, and only if its last two replies or pings were twice as quick** | A slow network slows those too. A node that might be needed is pinged four times a second. |

`TestASlowNetworkDoesNotScatterReads` makes 10,000 reads a second of 20 copies, by a made-up clock. With delays of 15 to 50 ms, the old rule used 4 nodes and left 31% of gets at home. With 120 to 155 ms it used 12, and left 9%.
Now over 90% stay in both. The price is that a sudden delay of 150 ms sheds about 2,000 reads, while the one window opens.

That rule alone was too strict for one application of 125,000 reads a second. While one shard's stream was late, its home node had all 7,000 misses a second beside the hits, and the other shards lost 0.6 to 1.4 s,
against 0.09 with two copies. A client that busy fills its packets to several nodes. So with a node for each 30,000 reads a second, it passes reads on as before, and divides its keys among those nodes while over 4% of its reads wait.
In two runs on a noisy machine the other shards then lost 0.20 and 0.44 s.

At the real size a seventh of the generator's time went to looking at overdue reads. A hedge that found no room tried again every 2 ms, and now waits a quarter of the read's age.

## Why a read still costs more than the floor's

With callbacks, 40 applications cost 1.4 times the floor, and with a goroutine for each read about 3 times. These are shares of the applications' time, by `perf`, generator included:

| | Callbacks | Goroutines |
| --- | --- | --- |
| Go's scheduler: threads that sleep, wake, wake others and look for work | 55% | 52% |
| Sending, nearly all of it the kernel's | 23% | 14% |
| Receiving and delivering, which for goroutines wakes threads too | 8% | 16% |
| Growing new goroutines' stacks | | 7% |
| The rest: the generator, and taking a call in | 14% | 11% |
| Wake-ups a second in each process; with no cache | 2,860; 2,300 | 5,150; 2,860 |

The floor is one thread, which wakes once for its tick and once for the reply. Whenever a goroutine becomes ready, Go wakes another thread to look for it, and a thread that finds one wakes
a third. So the largest part is wake-ups that the library causes and does not control. Each attempt below has three alternating runs on a quiet machine.

| 40 applications, a goroutine for each read | Applications' cores | Nodes' | p50, ms |
| --- | --- | --- | --- |
| With no cache | 3.3 (3.2 to 3.6) | | |
| Before | 12.6 (11.0 to 12.7) | 1.69 | 0.45 |
| **Small frames, so that a read fits in a goroutine's first stack.** The next four rows include this. | 10.0 (9.8 to 11.0) | 1.42 | 0.38 |
| Copy all rows before waking any caller, so that a second thread finds nothing to take (77134cd) | 9.9 (9.9 to 10.5) | 1.41 | 0.39 |
| The caller that sends also receives, through Go's poller (77134cd) | 10.3 (9.6 to 10.9) | 1.47 | 0.40 |
| That caller first spins for up to 50 µs while goroutines are ready (77134cd) | 10.7 (10.4 to 10.9) | 1.38 | 0.40 |
| The same, while any are ready or running | 10.1 (9.8 to 10.1) | 1.27 | 0.39 |
| *Another hour:* as it is | 9.6 (9.0 to 9.9) | 1.38 | 0.36 |
| The caller that sends waits in the kernel, with the socket hidden from Go's poller (326bd49) | 10.0 (9.6 to 10.2) | 1.51 | 0.35 |

The stack gained three times its share of the profile. Slow callers had kept more threads busy, and split more bursts in two. The second spin saves the nodes a tenth, but in a busy process it is a wait for a clock.

**Wrong guess: the hand-over from the receiving goroutine is the cost.** Go's poller wakes one thread for a reply, which is all that a wait in the kernel does. The second thread comes from waking
the burst's other nine callers, whoever does that. For callbacks the wait in the kernel took `make roofline` from 1.45 times the floor (1.34 to 1.45) to 1.52 (1.51 to 1.64), and p50 from 1.09 ms to 0.98.
A reply no longer made the generator's own timer late, so it sent more, smaller bursts. Only a lone caller gained: a handler at 300 a second took 0.62 ms rather than 0.78, where rueidis takes 0.78.
That did not pay for 300 lines, a second descriptor for each connection, and a processor that the application cannot use meanwhile.

## A handler waited for two round trips

At 10,000 handlers a second in one process, three reads in a row took 1.43 ms, against rueidis's 0.78. A reply sends the reads that have gathered, and wakes callers whose next reads then gather behind that very write.
A shorter `Linger` did little: in one run each, 300, 100 and 40 µs gave 1.80, 1.69 and 1.61 ms, and none at all 1.17.

| Three runs of `Applications/handlers/10000` on a busy machine | p50, ms | Reads a write |
| --- | --- | --- |
| Before | 0.96 to 1.06 | 9 to 11 |
| The receiver yields before it sends, so that the woken callers join that write | 0.82 to 0.98 | 11 to 14 |
| **A read that a goroutine waits for does not gather** | 0.74 to 0.93 | 7 to 8 |

CPU time did not differ beyond the noise, since bursts still leave together. Packets matter more once nodes or network are slow, so such reads gather again when replies take over 500 µs.
In the bench the handler then took 1.18 ms (1.17 to 1.41), against rueidis's 0.93, on a machine with less to spare. So the ratio fell from 1.8 to 1.3. rueidis has several connections to each of four servers, and takes nearly twice the CPU time.

## Other kinds of read

`bin/compare` with 4 applications, 2 nodes and 40,000 reads a second, on five busy processors. Each is one run, in cores of servers + client library, and differences under a fifth are noise.
The peer is `valkey-replicas@0`, whose applications share their sessions' memory for nothing.

| Reads | Freshet | Valkey | Ratio |
| --- | --- | --- | --- |
| Single keys, rows of 570 bytes, skew 0.85 | 0.28 + 0.33 | 0.39 + 0.42 | 0.75 |
| Multi-gets of 16 | 0.20 + 0.22 | 0.30 + 0.24 | 0.78 |
| Rows of 20 bytes | 0.27 + 0.40 | 0.32 + 0.28 | 1.12 |
| Rows of 65 KB, 4,000 a second | 0.37 + 0.31 | 0.33 + 0.45 | 0.87 |
| No skew | 0.30 + 0.38 | 0.41 + 0.38 | 0.86 |
| Skew 1.3 | 0.37 + 0.45 | 0.40 + 0.46 | 0.95 |
| Each in a session, which travels as its token | 0.37 + 0.62 | 0.36 + 0.47 | 1.19 |

With a tenth of the reads in one busy session, tokens took a fifth of the process's time. With all 40,000 in one, Freshet's generator fell behind, and the baseline answered nothing.
Sessions were the worst of these, and two things were made cheaper:

- Resuming a session makes two allocations rather than four. The time that this saves was within the noise.
- `Commit` took a stack trace, to see whether it ran inside `pgx.BeginFunc`. That was 44 µs under the runtime's print lock, and a ninth of the bench's process. It now looks at the return addresses first, in 2.4 µs.

`Decode` takes a quarter of the time of `json.Unmarshal`. In one run of `BenchmarkRows`, TLS added 35 to 85% to the client's time for a key. It added 35 to 130% to the nodes' for small rows, and 70 to 210% for rows of 60 KB.

Stock clients were timed with `valkey-benchmark -c 16 -P 8`, on 20,000 rows of 600 bytes. These are the server's µs for a key, in three runs on a busy machine:

| | Freshet | Valkey 9 |
| --- | --- | --- |
| `GET` | 2.3 to 2.6 | 2.3 to 2.6 |
| `MGET` of 16 | 0.63 to 0.67 | 0.93 to 1.13 |
| `FCALL_RO get`, with an empty token | 1.9 to 2.6 | |

## A bell in Go's poller

A callback's read readied the loop through a channel, so Go woke an idle thread for each burst, although the caller's own was about to be free. The sender now waits on an eventfd
(package `bell`), which the first thread to run out of work finds. The hedging timer is a timerfd, since setting a Go timer can wake a thread too.

These are `compare` runs of forty-apps.yaml on three processors: one node, five applications of 10,000 reads a second, 50 writes a second, `--procs 2 --tick 1ms`. Cells are medians and ranges of three runs in turn.

| | Applications' sleeps for each read | Applications, cores | Server, cores | k reads/s per core, less the generators | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| No cache | 0.17 | 0.40 | | | | |
| A channel | 0.38 | 0.83 (0.80 to 0.85) | 0.26 | 72 | 0.85 | 4.4 (3.8 to 5.1) |
| The eventfd | 0.28 | 0.69 (0.66 to 0.76) | 0.23 | 96 | 0.83 | 4.4 (2.9 to 5.8) |
| **And the timerfd** | 0.28 | 0.70 (0.58 to 0.76) | 0.23 | 94 | 0.77 | 3.3 (2.8 to 4.8) |
| `valkey-local` | 0.79 | 0.92 (0.88 to 0.93) | 0.19 | 70 | 1.33 | 2.7 (2.6 to 2.9) |

The timerfd's own gain is within the noise. What is left is one sleep for each burst of ten reads, for its reply, which any socket needs.

**It gains nothing if the caller was itself readied by a channel or a Go timer,** since a second thread is then awake already. `BenchmarkApplications` uses `time.Sleep`, and kept its 2,870 wake-ups a second.
Its four applications took 0.40 cores (0.40 to 0.42), against 0.37 (0.33 to 0.42). A caller that goes on computing may leave nobody watching the poller, so after 5 ms of such delays the bell starts goroutines instead, for a second.

| Other shapes on three processors, three runs each | Freshet | `valkey-local` | `rueidis@0` |
| --- | --- | --- | --- |
| 7 full copies and 4 applications: k reads/s per core | 55 (55 to 64) | 55 (50 to 56) | |
| Its servers; library, in cores | 0.45; 0.27 | 0.26; 0.48 | |
| Its p50; p99, in ms | 0.83; 7.3 | 1.33; 3.0 | |
| 5,000 handlers a second: a handler's p50; p99, in ms | 0.70; 7.0 | `@0`: 0.83; 3.3 | 0.61; 2.2 |

With mostly idle nodes the gap is in the nodes, and not in the client. The worse p99 is mostly the generator sending late, by 5 ms against 1.5.
In 2 s of a scheduler's trace of the handlers, 119 of the 150 turns of over 1.2 ms were PostgreSQL's, and nodes and application waited behind them.
Asking for idle priority for PostgreSQL changed nothing, so that is likely but not proved. Judge the p99 where the store has processors of its own.

## What is left of a burst

These are counts for each millisecond of one application of forty-apps.yaml, which makes ten reads in that time, less the same with no cache.

| | Sleeps | `write` | `read` | `epoll_pwait` | `ppoll` | `timerfd_settime` |
| --- | --- | --- | --- | --- | --- | --- |
| Over sockets, at f5dac6ad | 1.19 | 1.97 | 1.0 | 2.9 | 1.02 | 0.53 |
| Local reads | 0.02 | 0 | 0 | 0.03 | 0.01 | 0.03 |

**Wrong guess: a read needs three wake-ups.** With callbacks it needs one, for its reply, as any socket does. By our estimate, that and the kernel's send are three fifths of the library's time.
So these changes could take only the rest. The machine was too crowded to time each alone, so gains are counts, or come from one profile before and one after, scaled by the checker's share.

| Change | What it removed |
| --- | --- |
| The receiver stays within one `RawConn.Read` (389496c9) | The `ppoll`, which was 1.5 to 1.9% |
| Rows' prints for `Decode` are filed 64 at a time (98b29112), and hashed with AES (a4e2c958) | About half of 3.6% over sockets. They were 5.2% with local reads. |
| Slots share equal lists of holders (1a903bad) | Three quarters of 1.7% |
| One reading of the clock for a call, not four (0ececac5) | A third of 2.8% |
| The alarm's goroutine does the upkeep itself (9be5132d) | One wake-up of two, 20 times a second |
| The alarm is put off with over 64 reads in flight too (61dc2b39) | 333 wake-ups a second when replies take 10 ms, by a made-up clock |

In a tight loop of local reads, where the prints' table stays in the processor's cache, neither change to the prints showed above the noise: 0.61 to 0.91 µs before, and 0.74 to 0.89 after.

A session's multi-get still joins tokens once for each key that brings a new part, which is 3.6% of tramline.yaml's process. We left that, since joining later would put a second state into the session's rules.

**Together the first five took a tenth off the library over sockets, and nothing off local reads. So the targets of 2 and 6 times Valkey are missed.**
Ten such applications and one node of f5dac6ad ran side by side with their rivals on 16 crowded cores. Cells are the applications' CPU seconds for 800,000 reads, less those with no cache, in three rounds.

| | Over sockets | Local reads |
| --- | --- | --- |
| The client of f5dac6ad | 4.2, 4.2, 4.7 | 1.9, 1.9, 2.0 |
| With only those changes | 3.9, 3.8, 4.1 | 1.8, 1.9, 2.0 |
| *Another series:* f5dac6ad | 3.7, 3.7, 3.9 | 2.0, 1.9, 1.8 |
| The whole client of d99797c6, with its own node for local reads | 3.9, 4.1, 4.0 | 2.2, 2.1, 2.0 |

So other changes of that time cost more than these saved. We did not find which, and tickets for writes are the first to look at.
