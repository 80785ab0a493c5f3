# Reads that wait

## The problem

Misses and reads of one's own write were to take 0.6 of their median under release 0.5, and took 0.89. Probes were to take half of its CPU time, and took 0.56.
They also multiplied when the store was slow, just when it could least afford them.

## Where the time goes

We stamped each step of one shard of `tramline.yaml`, with four nodes and the data in memory, for 10 s. The machine had four times more work than processors.

| Median, µs | A miss | One's own write |
| --- | --- | --- |
| From the node's socket to its queue | 17 | 17 |
| To the keeper | 65 | About 70 |
| To the query's write | 39 | About 20 |
| **PostgreSQL, through the bench's proxy** | **648** | **765** |
| To the answer | 48 | About 100 |
| Inside the tier, in all | 898 | 952 |
| At the caller | 1,250 | 1,310 |

Each is one round trip to the keeper and one to a replica, inside the client's. Eight threads are woken in a row, of which two are the proxy's.
An own write's probe leaves as its poll arrives, and the stream is read meanwhile, so nothing is left to overlap.

**The target is missed.** If the nodes took no time at all, the medians would fall by a fifth. In two pairs beside 0.5 they were level: 1.48 and 1.64 ms for a miss against 1.42 and 1.53.

| To lose a round trip | Why not |
| --- | --- |
| A node reads the replica itself, with permits that it got beforehand | It saves about 100 µs here, and the store's connections would grow with the nodes. |
| Validate each commit as it comes | A probe for each of 625 commits a second, in place of about 150. The read comes just as its commit is streamed, so it would still wait for that probe. |
| Serve a ticket's commit unvalidated | The stream does not show a promotion or an altered table. |

## Probes on a slow store

`go test ./internal/lab/sim -run '^$' -bench OwnWrites -benchtime 1x` has 625 writes a second, of which a quarter is read back. It delays each leg of a query by up to some time, and replay by another.
Each row is on top of the last. Cells are probes a second, and a read's median in ms, of one seed. A change that should not matter moves a count by up to a tenth.

| Queries; replay | None | 5 ms; 1 ms | 10; 2 | 2; 5 | 0; 200 |
| --- | --- | --- | --- | --- | --- |
| Before | 391; 1.7 | 506; 7.8 | 527; 12.2 | 639; 8.6 | 2,802; 2.3 |
| A probe is hastened only if the stream has brought what some read waits for | 294; 1.8 | 774; 7.2 | 541; 11.8 | 757; 8.4 | 2,412; 2.0 |
| A node that hedges asks for a ticket's commit, and not for a proof | 294; 1.8 | 572; 7.3 | 462; 12.0 | 759; 8.4 | 2,203; 1.7 |
| It hedges only once the other keeper has answered first three times. If the source does, it gets more time. | 305; 1.8 | 300; 8.3 | 376; 14.2 | 504; 8.7 | 2,169; 2.0 |
| That time also comes before a fill | 294; 1.7 | 267; 8.4 | 273; 14.5 | 433; 8.9 | 2,288; 2.1 |
| A want is withdrawn from a keeper that is no longer asked | The same | The same | Not noted | The same | 2,009; 1.8 |
| A node that hedges asks the other keeper in place of the source | The same | The same | 262; 14.0 | The same | 1,443; 1.9 |

So a store that is slow throughout gets no more probes than a quick one. **The price is a median that is longer there,** by 7 to 19%, since the quicker of two slow answers did gain something. Its p99 went from 34 and 60 ms to 25 and 48.
The first change alone made a slow store's probes worse, and we did not find out why.

**Late replay still costs 1,400 probes a second.** A commit from the primary's stream takes a round of all three members, and often a second.

On real servers, `workloads/faults/replay.yaml` at a quarter of its rates showed no gain: probes took 20.4 s beside 20.7, and each fault's `lost_s` was that of the shard without one, in both builds.
It also has strict reads, each of which takes a round. We did not sort its probes by their cause.

On real servers with no fault, probes took 1.01 and 1.17 s in 15 s, beside 1.07 and 1.26 before and 1.62 and 1.70 under 0.5. So the half is still missed.
A shard has 222 probes a second: 59 regular, 137 for 160 own writes, 14 for ticks and 12 others. The regular ones find their backends' caches cold, and by [their known costs](probe-cost.md) take nearly half of the time.
The spare keeper could ask half as often, which would save about a tenth. Its locks last 400 ms, so one late answer would then cost it its share. That was not built.

## Slow machines

| One replica 80 ms away: the worst shard's `lost_s` | Runs, in turn |
| --- | --- |
| Release 0.5 | 0.41, 0.27, 0.31 |
| With [no round for a miss](probe-cost.md#round-trips), before the changes above | 0.00; then 0.12, 0.02, 0.30 |
| All shards together in those runs, though two have no fault | 0.00; 0.12, 0.01, 0.29 |

So what is left is the crowded machine's own delay, and the fault adds about 0.01. The earlier figure of 0.10 was of that kind too.

Sixteen shards on two shared cores were refused for 1.9, 3.0, 2.3 and 2.4 s after a stall of 3 s. **The aim of 2 s was met once in four.** The stall itself costs 1.7 s.
It also ends every probe's session, since that is how a frozen keeper loses its locks. A new session takes its server 90 ms, of which 50 go to preparing and reading the catalog. Sixteen take two cores 0.7 s.
To take the locks on a session of their own would spare the probes that, and cost each member two more connections. It was not built.
