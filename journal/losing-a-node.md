# Losing a node of a tier that is 70% full

**Problem.** The target is a `lost_s` of 0.05, and [a stand-in gave 0.25 to 1.2](choosing-a-group.md#hedges-kept-an-overload-going). Calm seconds on a shared machine lost nearly as much, so those runs could not show why.

## What is possible

The survivors of 20, 8, 6 and 4 nodes carry 74, 80, 84 and 93%. A killed node's reads are resent as soon as its sockets reset, and a frozen one's after 3 ms. So nothing need be late, if the load divides evenly.

But a client stays with one node. Twelve applications on five nodes put three on some, which is 105%. Such a node's queue reaches 10 ms in 0.2 s, and with four applications in 25 ms.

## A measurement with no noise

`go test -run '^$' -bench Loss -benchtime 10x ./internal/client/dispatch` runs real dispatchers against modelled nodes, by a made-up clock. A node has one thread, serves its connections in turn, and reports its load as a real one does.
Applications send once a millisecond. The model has no misses, feed or keepers. In its *local* shape all applications read one node's memory, so the survivors go from idle to 84% at once.

| Nodes × applications; a read's work | Calm 2 s, before | Killed, before | Frozen, before | Calm; killed, now | Frozen, now |
| --- | --- | --- | --- | --- | --- |
| 6 × 12; 200 µs | 0.16 | 3.7 (6.2) | 3.7 (6.2) | 0; 0 | 0.000 (0.000) |
| 6 × 12, local; 100 µs | 0 | 6.3 (8.0) | 6.2 (7.7) | 0; 0 | 0.001 (0.007) |
| 8 × 24; 20 µs | 0.02 | 0.14 (0.56) | 0.24 (0.80) | 0; 0 | 0 |
| 20 × 60; 40 µs | 0.06 | 0.28 (0.62) | 0.24 (0.61) | 0; 0 | 0 |
| 6 × 48 and 4 × 40 (before: three seeds) | 0 | 0 | 0 | 0; 0 | 0 |

Cells are `lost_s`, in the 10 s after the fault: the mean of ten seeds, and the worst. So resending was never the cost, and many small applications lost nothing.
With a few large ones the loss went on long after the kill, and hedges added up to a tenth to the work.

## The rule

While a queue is likely, **each turn's reads go to whichever of the client's first three nodes owes it the fewest replies.** The client knows that count at once, whereas reply times and pongs are old.
A turn stays whole, so a write carries as many reads as before: 11.0 at 8 × 24, and 5.5 at 20 × 60.

| When a queue is taken to be likely | 6 × 12, three seeds | Local, ten seeds |
| --- | --- | --- |
| Never | 3.8 | 6.3 |
| The node says that it is 85% busy | 0.009 | |
| 60% busy | 0 | 0.17 |
| 60%, with five nodes to choose from | 0 | |
| **60%, or the client's home has failed** | 0 | 0 |

Idle survivors still say that they are idle just after the kill, which is why the last row is needed. The rule does not always apply, because [on a slow network](client-wake-ups.md#a-slow-network-scattered-the-reads) replies are always owed.
A turn leaves its zone, or its machine's node, only from 85%. Clients of a group of several nodes are left as they were, since their turns would split into more packets.

## On real sockets

The machine had a load average of about 170, and kept threads waiting for tens of milliseconds. So we slowed `BenchmarkLostNode` tenfold: 6 × 12, nodes that sleep 2 ms for each read, turns 10 ms apart, hedges after 30 ms, and late after 100 ms.
Pings and nodes' loads kept their usual pace. Five runs of 10 s each, side by side:

| | `lost_s` with no fault | With a node closed | Failed a second, of 2,100 | p99, ms |
| --- | --- | --- | --- | --- |
| Before | 4.4 (0.6 to 7.9) | 6.4 (5.4 to 7.9) | 57 to 266 | 930 to 970 |
| Now | 0.36 (0.03 to 0.92) | 0.63 (0.003 to 1.17) | 0 | 68 to 211 |

The kill can no longer be told from the noise, but that noise is above the target. **So the target is met in the model, and not yet shown on real nodes.**
`BenchmarkKill` in test/scarcity has the shape 6 × 48, where the model lost nothing even before. Its 0.23 may have another cause.

Not measured: what the rule costs real nodes that are over 60% busy. A session that changes node just after its own write may have to wait for the feed a second time.

## On a quiet machine

Three runs of each side in turn, on 32 cores, showed no gain that stands out from the noise. Neither benchmark has the few large applications that the rule is for.

| `lost_s` | Before | With the rule |
| --- | --- | --- |
| `BenchmarkKill`, real nodes | 0.004, 0.008, 0.033 | 0.016, 0.018, 0.137; in an earlier series 0.003, 0.005, 0.010 |
| `BenchmarkLostNode`, stand-ins | 1.8, 2.6, 3.3 | 1.2, 2.3, 2.5 |

The eight stand-ins took over nine cores, or 35 µs a read where the benchmark assumes 21. So they were probably full before the loss, and not at 70%.

## Slow, frozen and dead nodes that are not busy

The bench sent 40,000 reads a second from six applications to four real nodes with full copies, over loopback on five shared cores. A throttled node ran for 30 ms in every 100, for 5 s.
Three builds ran three times each, in turn. None gave a wrong answer, and each refused 0.000% of its reads.

| `lost_s` | Without the rule | With it | With `queuesFrom` at 0 |
| --- | --- | --- | --- |
| One of four is throttled | 0.22 to 0.33 | 0.29 to 0.36 | 0.003 to 0.029 |
| One is frozen for 4 s | 0.000 to 0.073 | 0.009 to 0.030 | 0.005 to 0.016 |
| One is dead, and another throttled | 0.32 to 0.34 | 0.30 to 0.40 | 0.000 to 0.001 |

So the rule would hide a throttled node, but its threshold keeps it from doing so. The threshold stays, since it is there for slow networks, which these runs did not have.
To apply the rule also for a while after a node has been silent is the next thing to try. At 150,000 reads a second the cores were overloaded, and noise hid any difference.

## What tramline-faults.yaml charges to a lost node

That workload gave a `lost_s` of 0.05 to 0.18, against a target of 0.02. It counts every late read of the 10 s after the kill, so a calm time in which 1% of reads are late gives 0.1 by itself.

| Measure | Result |
| --- | --- |
| Late reads in the 0.1 s after the kill, in tramline.yaml with fewer rows; the same at scale 0.2 | 0.003 s; 0.0006 s |
| The whole 10 s of those runs; as long a calm time | 0.11 and 0.07; 0.04 and 0.03 |
| Simulated: late misses that a keeper's death adds, at Tramline's rate of misses | 10, or 0.0003 s |
| A keeper is killed under 6,000 reads a second: late in the 10 s after; before. Release 0.5, two runs | 1.5 and 2.3%; 1.2 and 6.4% |
| The same with this release, side by side | 0.8 and 1.4%; 1.8 and 3.0% |

The machine's load average was 45 to 180. The bench's later late reads came in bursts that hit all shards alike, and at other times after the kill in each run, so no keeper's hand-over explains them.
We found no cost of the loss beyond its first 0.1 s, and no difference between the releases. Neither is ruled out below that noise. The target is therefore one for [the calm tail](tail-latency.md).
