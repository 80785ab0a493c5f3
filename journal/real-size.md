# The real size, with groups, local reads and zones

**The question.** Does the tier carry Tramline's whole load from 200 applications over a real network, from cold and through a lost zone? If it misses a target, why?

That load is `workloads/tramline-real.yaml` with `--copies all --cache-mb 1280`: 64 shards of three members, 20 nodes, and 2 million reads and 40,000 writes a second.
The nodes and generators of [the last such run](scale.md#with-the-brake) took 87 cores, without the databases, so a machine of 32 cannot answer.
A smaller cluster cannot either: what failed then worked at a quarter of the size. And that run was of code that has since been replaced.

| Target | |
| --- | --- |
| Violations; origin reads of a shard in any second | None; at most 4,000 |
| From cold to 95% absorbed; once warm | 18 s; 98.5%, with none refused |
| p99 over a bare round trip's, under the same load | 1.25 over sockets; under 1 with local reads |
| `lost_s` of each fault, beyond what the same time loses with none | 0.1 |
| Cores of nodes, client library, probes and decoding, over those of the last run | 0.75 over sockets; 0.5 with local reads |

**The answer.** No run had a violation, or a second above 3,971 origin reads. The first runs collapsed at the zone's loss and never recovered. In runs H and I the tier was warm after 18 or 19 s,
absorbed over 98.7%, and refused 0.01 to 0.05% at the zone's loss. It **misses** the targets for refusals, cores and `lost_s`, and over sockets those for the cold start and the p99: see [what is left](#left).

## The machines

76 crowded virtual ones with [a tunnelled network](scale.md#the-machines): 33 of 8 cores with six members each, 20 of 8 for nodes, 3 of 2 for etcd, and 20 of 8 for generators, with `--apps 10 --tick 1ms`.
For local reads the generators ran on the nodes' machines. Single machines lost up to 5 of their 8 cores to others. An idle round trip took 2 to 3 ms.
Clocks were set before each run, and `clock_error_ms` was 25, so `origin_peak_at_most` was up to 4,189. All was ready in 25 s.

The bench now times bare round trips, from the generator's process, and reports the cold start and the calm periods. We divide a generator's time by CPU profiles: a sample goes to its innermost
frame that is the client library's, the bench's or the SQL driver's, and the runtime's samples go by proportion. The last run had no such profile, so we take the same own cost off its 100.6 cores.

## Every run

One run each. Rows with one letter shared their machines. *Calm* is the 55 s in which no fault's cost is counted. D, E and G were [cold starts](#4-starved-keepers).
From F on, members had zones. Beside H's machines, a fixed job ran 5% slower on F's, whose tunnels also lost more packets, and 10% faster on I's.

| | Code, mode | 95% after, s | Calm: absorbed, %; keys refused | Calm p50; p99, ms | Bare p50; p99 | Zone's loss: refused, % | Zone back after, s | Nodes; client; probes; decoding, cores | Over the last run's |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 42eadd5, sockets | 41 | 92.5; 3.9 million | 82; none | 17; 241 | 22 | Not in 95 | 52.6; 33.9; 4.8; 8.6 | 1.24 |
| A | The same, local | Never | 85.9; 10.9 million | 11; none | 20; 148 | 31 | Not noted | 44.4; 23.4; 4.7; 8.3 | 0.96 |
| B | The same, sockets, 20 s with no fault | 52 | 94.2; 631,000 | 20; none | 12; 62 | | | 52.1; 31.3; 4.8; 7.5 | 1.17 |
| B | Fixes 1 and 2, sockets | 26 | 98.46; 5,842 | 13; 102 | 9.0; 77 | 6.5 | Not in 95 | 37.7; 28.4; 7.0; 8.8 | 1.00 |
| C | All three, sockets | 22 | 97.3; 1.3 million | 11; none | 9.2; 103 | 1.9 | 10 | 37.2; 27.4; 6.0; 7.1 | 0.95 |
| C | All three, local | 68 | 95.8; 1.4 million | 1.1; none | 11; 134 | 8.6 | 15 | 39.3; 20.1; 6.8; 7.5 | 0.88 |
| F | 47a25da: fixes 4, 5 and the fence, sockets | 39 | 97.7; 11,205 | 14; 138 | 12; 102 | 1.3 | Not noted | 37.9; 24.1; 5.2; 7.4 | 0.94 |
| F | The same, local | 27 | 97.7; 607,000 | 1.0; 285 | 11; 473 | 4.1 | Not noted | 32.4; 18.9; 5.7; 7.6 | 0.77 |
| H | Fixes 1 to 6, sockets | 19 | 98.73; 32,219 | 6.9; 50 | 5.5; 33 | 0.01 | Not noted | 30.6; 23.4; 5.9; 7.4 | 0.81 |
| H | The same, local | 19 | 98.79; 1 | 0.83; 23 | 5.4; 35 | 0.05 | Not noted | 27.5; 18.3; 5.6; 7.5 | 0.69 |
| I | e478320: all seven, local | 18 | 98.85; 2 | 0.81; 25 | 5.1; 37 | 0.05 | Not noted | 26.2; 17.7; 6.3; 7.2 | 0.67 |
| J | 49bf700, sockets | 31 | 98.42; 63 | 7.3; 33 | 6.5; 20 | 0.21 | Not noted | 32.9; 26.4; 5.0; 8.2 | 0.88 |
| J | The same, local | 17 | 98.95; 1 | 0.73; 14 | 4.4; 16 | 0.08 | Not noted | 28.0; 18.1; 5.2; 8.2 | 0.71 |

A p99 of "none" means that over 1% of single reads had no answer. In C's run over sockets, one generator's machine lost 5.1 of its cores and another's 4.0.
Those two had all but 542 of the 1.65 million refusals outside the zone's loss, and the run fails the bench's check that the load was sent on time. So does A's local run, after which local reads got twice the pacers.

| `lost_s` beyond a calm time's | Zone | Crash | Late replay | Column | Node |
| --- | --- | --- | --- | --- | --- |
| B, sockets | 5.0 | 0.4 | 1.5 | 1.0 | 0.8 |
| C, sockets | 7.2 | −0.1 | −0.4 | 0.4 | −0.2 |
| C, local | 7.1 | −0.2 | −0.3 | −0.2 | −0.4 |
| F, sockets | 5.7 | −1.0 | −2.6 | −1.6 | −2.1 |
| F, local | 6.4 | −0.1 | −0.4 | 0.1 | 0.0 |
| H, sockets | 3.7 | −0.7 | −0.7 | −0.1 | 0.09 |
| H, local | 2.7 | 0.04 | 0.06 | 0.08 | 0.11 |
| I, local | 1.9 | 0.02 | −0.1 | 0.23 | 0.03 |

In B, C and F about half of all bare round trips took over 10 ms, so this network cannot show 0.1. Over sockets, each fault of one shard lost within 0.13 of what the other shards lost.

Before these, 7 machines checked the programs. The first try failed because conda's PostgreSQL runs only at the path where it was installed. The second, with 6 shards and 6 nodes at 42eadd5,
was warm after 15 s, refused nothing then, and had a p99 of 1.25 times the bare one. So it showed none of what follows.

## 1. Processors that did nothing

We had guessed that the network or the gates held the cold start back. But every node stopped at about 3.5 of its 8 cores, and shards at half of their origin limit. Execution traces of 1 s said why.

| Of 8 processors | Loops | Held by them | Held in system calls | Other goroutines | Goroutines waiting for one |
| --- | --- | --- | --- | --- | --- |
| At 10 s, before | 7 | 1.4 | 1.5 | 3.8 | 22 |
| At 40 s, before | 7 | 3.9 | 1.5 | 2.1 | 20 |
| At 10 s, after | 7 | 1.2 | 0.03 | 5.7 | 11 |
| At 40 s, after | 3 | 0.9 | 0.04 | 2.0 | 3.5 |

A loop keeps its processor while it sleeps, and those seven did about 0.55 cores of work. They were there because the first loop was busy, though it had no client left to give away.
And tasks that had left that loop waited in `ppoll`, as we [had suspected](scale.md#with-the-brake). Now only loops with clients call for more, none sleeps on its processor while one is swamped, and tasks wait in the runtime's poller.
On the same machines, fills went from 140,000 a second to 205,000, and the cold start from 52 s to 26. We did not run the three changes apart.

## 2. A node that came back threw its entries away

Silent nodes are removed after a few seconds. When they woke, they saw a map without themselves, gave up their slots, and so lost 3.7 million entries each. Then they copied them from the 13 overloaded others,
at 1,024 entries for each round trip, and took no reads meanwhile.

Now a removed node keeps its slots until it is given others. To call it warm at once would be wrong after a long absence, in which its shards are dropped. So it starts to copy as before,
and is warm as soon as it already has seven eighths of a sample. By itself that gained **nothing**: the returning nodes dropped 11 shards of 64, until fix 3.

## 3. Both streams in one zone

Members have no zone. So a zone takes one keeper and the other's source for two shards in nine, and in this layout for 21 of 64. That keeper waited 2.5 s before it left its source, and a slot took another second.
Only then did nodes ask for a scout, which needed 1 to 2 s to start. In one log a scout of the primary displaced it. Nodes gave up after 3 s, and eight shards were dropped on most of them.

| Change, each on top of the last | Simulated, with a scout that takes 4 s to start: time without hits |
| --- | --- |
| None | The entries are dropped |
| Nodes wait 8 s for a scout, and one that closes a gap is not displaced | 4.9 s |
| Nodes ask for it as soon as the only keeper that could continue is silent | 4.9 s, since the model's slots take no time |
| A source that fell silent with the partner is left after 0.7 s, if the WAL is known to be readable | 3.2 s; none if a scout takes 0.4 s |

At the real size, one shard that had been dropped after 6.7 s now had its scout after 1.2 s and its stream after 1.5 s. No node dropped a shard while the zone was away, and there were five drops at its return.
We tried to reproduce this on one machine with delayed packets, but its kernel has no `netem`.

## 4. Starved keepers

**The question.** Why did the local cold start take 68 s? The simulator has no CPU time, and one machine has no twenty nodes of uneven speed. So builds ran in turn on the same machines, for the cold start and 20 s more.
That period is still warming, so it absorbs less than a whole run's calm time.

| | Mode; build, in the order run | 95% after, s | Then absorbed; refused, % | p99 over bare | Nodes, cores |
| --- | --- | --- | --- | --- | --- |
| D | Local; keepers stand aside, no garbage, fewer sweeps | 21 | 98.25; 0 | 1.83 | 27.8 |
| D | bcf9cb0, before those | Not in 55 | 94.13; 2.1 | None | 39.5 |
| E | Local; the first of D, with memory used beforehand | 19 | 98.48; 0 | 0.81 | 25.7 |
| E | And a gate's least room 64, not 32 | 19 | 98.37; 0 | 0.97 | 25.8 |
| E | And 128 | 20 | 98.30; 0 | 0.98 | 26.0 |
| G | Sockets; repeats only to skipped holders | 18 | 98.48; 0 | 1.39 | 27.6 |
| G | 47a25da, before that | 19 | 98.36; 0 | 1.26 | 30.2 |
| G | The first of G, with `backlogAge` 900 ms, not 400 | 17 | 98.62; 0 | 0.87 | 28.5 |

In C, every shard that filled slowly had a keeper on a slow machine. Its partner granted no more than it did, and had an empty queue: half of the wants went to the slow one, and took up the room behind the gates.
Worse, all nodes found that keeper's answers late, and told it that *they* were backlogged. So it sent no copies, and each node had each key filled for itself. One made 11,000 fills a second, and sent only 50 MB.

Keepers already asked to be shunned when they stalled, but in a cold start any may stall, and a shunned one kept its share. So polls now compare the two. A keeper that most nodes find twice as slow, and 50 ms more,
leaves the feed and its share to its partner for 16 to 64 s. By itself, in the simulator, with one keeper 150 ms slow and misses at 85% of the limit, that took refusals from 15.9% to none and late reads from 50.5% to 0.2%.
We did not run D's three changes apart at the real size. The price is that the partner's loss then stops all of the shard's fills until its locks have passed on.

## 5. Garbage and sweeps

A node copied each fill to the heap before it stored it. `BenchmarkOthersFills` gives these CPU microseconds a fill, with the collector's, in three runs each:

| Before | Borrowed from the connection's buffer | And looked up 16 at a time |
| --- | --- | --- |
| 5.5 to 6.0 | 2.8 to 3.1 | 2.5 to 3.0 |

A fifth of a cold node's time was then the first write to each page. A host backs a virtual machine's memory only at its first use, so from E on the nodes' machines used 7 GB once before the run.
In H those writes were still 9 to 15%.

The client looked at each call after 3 ms, and about five times before a reply of 10 ms. It now waits until a hedge is due. Sweeps fell from 4.8% of a generator's time in C to 0.6% in H, and their loop from 11.3% to 5.8%.

## 6. Fills that were made twice

**A wrong guess.** After D, guards had empty queues while gates refused reads, so we widened the gates. Fills rose from 185,000 a second to 230,000, and the tier was warm no sooner (E). The extra fills were repeats, so we left the gates alone.
Run F, on worse machines, then filled its tunnels with repeats: at second 26 it made 160,000 fills a second, and warmed after 39 s.

| Cause | Change | Its own gain |
| --- | --- | --- |
| A fill shared a group of the fence with a changed key | Each key is in two groups | Of fills that take 200 ms, under 0.5% are lost and not 3.1%, in a test |
| A holder that was skipped asked for the key, and that fill went to all again | The guard remembers whom it skipped | 19 s to 18 (G) |
| One lost packet could make a node seem backlogged | It waits 800 ms, not 400 | With 900: 18 s to 17, and a tenth fewer origin reads afterwards (G) |

The last has a price. Of 28,160 samples of a shard's horizon on a node, 16 were past 1.9 s, against none and one in G's other runs. One node's machine lost 4.5 cores in that run. See [copies-backlog](bugs/copies-backlog.md).
Differences of a second are within what machines make, and no later cluster was as bad as F's. So we have not shown that these changes would have saved it.

## 7. A dead node stalled its local readers

**The question.** In H's local run, the node's kill refused 43,477 keys, all on its own machine, which fell idle. Its applications were replacing their mappings of 4 GB, and meanwhile no thread could get new memory.
A reader now drops the pages first, 8 MB at a time. In `BenchmarkRelease` the longest wait for 1 GB fell from 209 to 247 ms to about 1 ms or less. Was that the cause?
In run I the kill refused none. C's had refused 56,196 but F's only 21, so one run does not prove it.

## Left

- **The cold start has no margin.** The origin limit is 70 to 80% used, since every node stores every fill: its machine is 6 to 6.5 cores busy, and sends 190 to 260 MB/s through a tunnel.
- **A few reads are refused with no fault.** In H over sockets, all but 28 came in the last seconds, from one generator whose machine lost 5 cores.
- **p99 over sockets** was 0.87 to 1.52 times the bare one. Over 1% of reads miss, and a miss takes three round trips.
- **Cores.** A warm node takes 1.5, of which clients cause a quarter: see [ten-times.md](ten-times.md). The client library takes 12 µs a read, or 9 with local reads.
  System calls and Go's scheduler are two fifths of a generator over sockets. The stand-in connection of `Session.Commit` is 5%, and our division counts most of that as the driver's.
- **The zone's loss** makes reads late, most of all at its return, when the bare round trip itself takes 8 to 18 ms.
- **Copying to an empty node** is unchanged. It asks all 19 others at once, so a round trip brings about 600 KB. More would compete with the feed, and the node takes no reads meanwhile.
