# The slowest 1% of the main job

**Problem.** tramline.yaml's p99 was 4.5 to 5.2 ms over sockets, of a target of 3, and 3.5 with local reads, of 2. That of a read of one's own write was 8 ms, of 5.
**No attempt here lowered it, and none was kept.**

**Method.** eb08038 stamps every read at each stage, in every process, and lets trial changes take turns of 237 ms within one run:
`go build -o bin/ ./internal/lab/stamps && VARIANTS='- E dy' internal/lab/stamps/run`. That is tramline.yaml at its full rates with fewer rows, for 12 to 17 s, on a virtual machine of 32 EPYC vCPUs.
The runs were made on top of bcf9cb0. They also had the switch `m`, and stamps of grants, releases, probes and received messages, which that commit lacks. Stamps cost CPU time, so the figures are a little high.
One series of six runs is left out, since its host took four to six cores away and the p99 was 10 to 40 ms.

## They are hits

The guess was that they are the misses, which are 1% of reads. But in all 18 runs, 84 to 93% of them were hits. These are mean microseconds, in the quietest run with no trial change.

| | A hit | A hit in the slowest 1% | A miss | One's own write |
| --- | --- | --- | --- | --- |
| The generator is late | 301 | 699 | 300 | 15 |
| Until the client's sender takes it | 229 | 1,618 | 236 | 146 |
| Until the node looks it up | 244 | 1,212 | 250 | 222 |
| To the keeper | | | 355 | |
| A permit; a free connection | | | 22; 73 | |
| The query, through the bench's proxy | | | 834 | |
| Its release, with any wait for a proof | | | 45 | |
| Back to the node | | | 308 | |
| The feed: a poll, the stream, a probe and a report | | | | 1,846 |
| Until the callback | 436 | 2,768 | 467 | 590 |
| p50; p99 | 969; 4,626 | | 2,599; 7,394 | 2,506; 7,424 |
| Share of the slowest 1% | 88% | | 7% | 4% |

Waking a thread takes about 60 µs there. So we estimate a hit's floor at 370 µs: half of the generator's tick, and four wake-ups. A miss has four more, and 420 µs between the proxy and PostgreSQL, which makes about 1,000.

By default one client makes all 125,000 reads a second, which is the load of twelve of Tramline's applications, and it stays with one node. That node's loop is awake two thirds of the time.
The client's receiver is at work or waiting for the sender's lock about half of the time. Our reading is that any pause leaves a backlog which drains slowly. What starts the pauses was not found.

## Attempts

Cells are ratios to the unchanged turns of the same run, as medians and ranges of six runs, or three where marked. The p99 is that of the median turn. A gain of under about 15% in it would not show.

| Switch | Change | p50 | p99 |
| --- | --- | --- | --- |
| `E` | Another goroutine sends while a batch's callbacks run; two series | 0.99 (0.94 to 1.07); 0.95 (0.93 to 0.99) | 0.98 (0.70 to 1.27); 1.00 (0.86 to 1.22) |
| `Eb` | And the bell always starts a goroutine | 0.95 (0.85 to 0.98) | 1.03 (0.74 to 1.11) |
| `Ebh` | And up to four goroutines share the callbacks | 0.99 (0.89 to 1.05) | 0.98 (0.64 to 1.20) |
| `y` | Spin for the client's lock | 1.00 (0.97 to 1.05) | 1.11 (0.88 to 1.27) |
| `l` | Reads gather for a reply for up to 2 ms, not 0.3 | 1.05 (0.99 to 1.08) | 1.02 (0.87 to 1.19) |
| `g` | They never gather (three) | 0.94 (0.83 to 0.95) | 1.20 (1.10 to 1.22) |
| `d` | A busy client always divides its keys among nodes | 0.92 (0.81 to 0.95) | 1.04 (0.77 to 1.28) |
| `dy` | And spins | 0.85 (0.77 to 0.89) | 0.96 (0.78 to 1.17) |
| `i` | A node's loop serves clients between its other tasks (three) | 1.04 (0.99 to 1.05) | 1.12 (1.00 to 1.28) |
| `s` | It polls for 300 µs before it sleeps (three) | 0.95 (0.94 to 1.13) | 1.10 (1.01 to 1.38) |
| `kK` | Threads ask the kernel for slices of 100 µs | 1.02 (1.01 to 1.14) | 0.97 (0.83 to 1.27) |
| `P` | Nodes have a `GOMAXPROCS` of 4 | 0.98 (0.95 to 1.00) | 0.94 (0.85 to 1.27) |
| `m` | Fills stay with one replica (three) | 1.07 (0.95 to 1.08) | 1.22 (0.93 to 1.27) |
| `N` | No garbage collection in any process, as a bound | 0.98 (0.95 to 1.04) | 0.93 (0.85 to 1.15) |
| `a` | Client and nodes keep off PostgreSQL's processors | 0.96 (0.90 to 0.97) | 0.97 (0.85 to 1.28) |

Dividing costs the nodes a quarter more CPU time and the client's process a third more, which its p50 does not pay for. `E` costs that process about 5%.

Two more guesses were wrong. Only 3 to 8% of the slowest reads lay near a node's garbage collection, and 2 to 11% near the client's. They also kept no steady phase with the keepers' ticks.

## With twelve applications

These are the whole, unchanged workloads at 46d68e3, with no stamps: `freshet bench workloads/tramline.yaml --cache-mb 512`. Times are in ms, and of single runs where they have no range.

| | p50 | p99 | Own write's p99 | The generator's own lateness, p99 | Nodes; client and bench, CPU s |
| --- | --- | --- | --- | --- | --- |
| Over sockets | 0.95 | 3.9 | 6.7 | Under 2 | 82; 103 |
| `--apps 12` | 0.82 (0.80 to 0.84) | 3.8 (3.5 to 4.0) | 6.3 (5.9 to 6.8) | 2.0 to 2.1 | 141; 350 |
| `--local` | 0.42 | 3.9 | 6.5 | 3.7 | 69; 85 |
| `--local --apps 12` | 0.19 in all three | 2.7 (2.3 to 2.8) | 6.6 (5.4 to 7.0) | Under 2 to 2.2 | 77; 170 |
| tramline-lookups.yaml, `--apps 12`, with its own `cache_mb` | 0.88 | 4.7 | 10.7 | 2.2 | 182; 349 |

Latency counts from when a call was due, so it includes that lateness. With `--local` and one application, a single pacer makes and checks every read itself, and its lateness is nearly all of the p99.
With twelve, the generator alone takes about the whole of the local target, and two thirds of that for sockets. So we cannot say how much twelve clients relieve the one: their runs were not stamped.

**Next** would be to find why the pacers are 2 ms late, since no change to Freshet can show below that. A read of one's own write waits for a probe, whose round trip through the proxy has a p50 of 1.0 ms and a p99 of 4.3. No attempt was aimed at that.

## What stops the client

`freshet bench --breakdown` now times hits from their call, beside a round trip between two sleeping threads. With fewer rows, in tmpfs and on a crowded machine, a hit's p99 was 3.1 ms and the bare one 0.5.
For 2 s of that run, `perf` recorded the client process's system calls and context switches.

**Wrong guess: nobody watches Go's poller** while the thread that left it runs a goroutine. That lasted over 1 ms only three times.

The socket to the client's node went unread for over 1.2 ms 65 times, which was 8% of the time. In 17 of those, the kernel had preempted the thread that was sending or receiving, for over half of the gap.
The longest, of 6.6 ms, began right after a write. Loopback wakes the node from within that call, so the node may have taken the sender's processor. We did not trace the node, and so cannot explain the other 48.
A library can do little about its thread's preemption, and a node on another machine cannot cause it.
