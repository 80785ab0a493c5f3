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

**The answer.** No run had a violation, or a second above 3,953 origin reads. The first runs collapsed at the zone's loss and never recovered. After three fixes the tier recovers,
and absorbs 98.8% once warm over sockets. The other targets are **missed**.

## The machines

76 crowded virtual ones with [a tunnelled network](scale.md#the-machines): 33 of 8 cores with six members each, 20 of 8 for nodes, 3 of 2 for etcd, and 20 of 8 for generators, with `--apps 10 --tick 1ms`.
For local reads the generators ran on the nodes' machines. Single machines lost up to 5 of their 8 cores to others. An idle round trip took 2 to 3 ms.
Clocks were set before each run, and `clock_error_ms` was 25, so `origin_peak_at_most` was up to 4,189. All was ready in 25 s.

The bench now times bare round trips, from the generator's process, and reports the cold start and the calm periods. We divide a generator's time by CPU profiles: a sample goes to its innermost
frame that is the client library's, the bench's or the SQL driver's, and the runtime's samples go by proportion. The last run had no such profile, so we take the same own cost off its 100.6 cores.

## Every run

One run each. Rows with one letter shared their machines. *Calm* is the 55 s in which no fault's cost is counted.

| | Code, mode | 95% after, s | Calm: absorbed, %; keys refused | Calm p50; p99, ms | Bare p50; p99 | Zone's loss: refused, % | Zone back after, s | Nodes; client; probes; decoding, cores | Over the last run's |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 42eadd5, sockets | 41 | 92.5; 3.9 million | 82; none | 17; 241 | 22 | Not in 95 | 52.6; 33.9; 4.8; 8.6 | 1.24 |
| A | The same, local | Never | 85.9; 10.9 million | 11; none | 20; 148 | 31 | Not noted | 44.4; 23.4; 4.7; 8.3 | 0.96 |
| B | The same, sockets, 20 s with no fault | 52 | 94.2; 631,000 | 20; none | 12; 62 | | | 52.1; 31.3; 4.8; 7.5 | 1.17 |
| B | Fixes 1 and 2, sockets | 26 | 98.46; 5,842 | 13; 102 | 9.0; 77 | 6.5 | Not in 95 | 37.7; 28.4; 7.0; 8.8 | 1.00 |
| C | All three, sockets | 22 | 97.3; 1.3 million | 11; none | 9.2; 103 | 1.9 | 10 | 37.2; 27.4; 6.0; 7.1 | 0.95 |
| C | All three, local | 68 | 95.8; 1.4 million | 1.1; none | 11; 134 | 8.6 | 15 | 39.3; 20.1; 6.8; 7.5 | 0.88 |

A p99 of "none" means that over 1% of single reads had no answer. In C's run over sockets, one generator's machine lost 5.1 of its cores and another's 4.0.
Those two had all but 542 of the 1.65 million refusals outside the zone's loss, and the run fails the bench's check that the load was sent on time. So does A's local run, after which local reads got twice the pacers.

| `lost_s` beyond a calm time's | Zone | Crash | Late replay | Column | Node |
| --- | --- | --- | --- | --- | --- |
| B, sockets | 5.0 | 0.4 | 1.5 | 1.0 | 0.8 |
| C, sockets | 7.2 | −0.1 | −0.4 | 0.4 | −0.2 |
| C, local | 7.1 | −0.2 | −0.3 | −0.2 | −0.4 |

About half of all bare round trips take over 10 ms, so this network cannot show 0.1. Over sockets, each fault of one shard lost within 0.07 of what the other shards lost.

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

## Left

- **A starved keeper keeps its shards.** In C's local run, three nodes on slow machines were 2 to 13 s behind at second 45, had half of the entries, and yet made 9,000 to 12,000 fills a second each, three times
  the others'. We take that for the cause of the 68 s, and have not tested it. See also [copies-backlog](bugs/copies-backlog.md).
- **Every node stores every fill.** In the cold start, messages between nodes are 54% of a node's 4.2 cores, and each machine sends 250 MB/s. The origin limit is 85% used at best.
- **The zone's loss still refuses reads,** four fifths of them on the shards that lose both streams, and for longer than the gap lasts. We have not found why.
- **Copying to an empty node** takes a round trip for each 1,024 entries: about 45 s for these at 10 ms.
- **The client library** costs 14 µs a read here. In A's run over sockets, sweeps of waiting calls were 15% of a generator's time.

## 4. Starved keepers

**The question.** Does a keeper that stands aside shorten the cold start with local reads, and how much does a fill without garbage save there?
The simulator has no CPU time, and one machine has no twenty nodes of uneven speed under the whole load. So old and new run in turn on the same 56 machines, for the cold start alone.
The whole workload then runs in both modes, to see what is left of the zone's loss.

That left guards with empty queues while gates refused reads. Is a gate's least room too small for this network? Three builds that differ in that alone run on 56 machines.

Over sockets the network then stayed full of repeated fills. Does that end if a repeat goes only to the holders that were skipped? Old and new run the cold start on the same 76 machines.
