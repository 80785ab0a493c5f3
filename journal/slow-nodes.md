# Leaving a node that is slow and not dead

**Problem.** A node that ran a tenth of the time lost 0.64 to 0.8 s of traffic in 12 s, where a dead one loses almost nothing. The target is 0.1.

**Method.** Six real nodes, three shards, and six Go clients that make 6,000 reads a second. A keeper is stopped for 90 ms of each 100. Figures are single runs on a crowded machine.
`TestClientsLeaveAThrottledNodeAndReturnByDegrees` has the same with real dispatchers and a made-up clock.

## Two causes

1. Any reply ended a node's silence, so all reads returned just before its next stop. Its late answers then counted as waste, which delays hedges eightfold.
2. Its late pongs raised the client's estimate of the round trip, by a quarter each. After a second the client was so patient that it did not hedge at all.

We had guessed only the first, and the model showed the second only once its pauses went on for longer and drifted past the pings.

| Design | `lost_s` |
| --- | --- |
| **Probation.** A node that is silent for three hedging delays, while another answers its reads, gets only pings for a term, which each late ping prolongs. | 0.54; 0.25 |
| **And its pongs meanwhile do not raise the round trip** | 0.02 |
| The node tells clients that it is throttled | Not built. It would not cover a bad link, nor a node of release 0.5. |

A term is 0.5 to 1 s, at random, and doubles with each relapse, up to 8 to 16 s. In the model, with pauses of 20, 50 and 90 ms, clients stay away for as long as the pauses last, and then return a few at a time.
A node that holds or refuses what others answer gets the same probation, in place of a fixed 0.5 s. So does one that comes back from a freeze, as a lost zone's do, since it has a feed to catch up with.

`BenchmarkLoss`, whose tiers are 70% full, lost no more than before. The price is 20 pings a second from each client that a node has failed, and that a recovered node waits up to 16 s for its last clients.

## Hedges that do not win

[At the real size](where-the-time-goes.md) hedges added 15% to the reads while all nodes were equally slow. Each kind had a budget of one read in ten, whether or not it helped.
Each now earns one in fifty, and more by winning. Asking again after a refusal keeps its one in ten, since that read would otherwise fail. We have not run this at the real size.

## Longer permits gained nothing

A permit lives for 40 ms, and a container's pause for up to 100. 30bab2bd stretched permits by the keeper's last stall, in the way that a distant member's are stretched.

| Both keepers of a shard pause | As it is | Stretched |
| --- | --- | --- |
| Simulated, 50 ms in 100, with misses at 70% of the limit: failed | 0% | 0.4% |
| The same, 90 ms in 100 | 41% | 45% |
| Real, 90 ms in 100, with few misses: the shard's `lost_s`; a miss's median, ms | 0.32; 104 | 0.30; 105 |

So it was dropped. Our reading is that few permits expire, since a fill leaves as soon as it is granted. What fails those misses is the token bucket, which holds 30 ms of permits and overflows during a pause.
