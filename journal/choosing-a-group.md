# Which group a Go client reads

**Problem.** A client that stays with one group [shares its packets](client-wake-ups.md). But by chance alone, 200 clients gave 20 nodes between 4 and 18 each.

## Evening out

| Option | Why not, or why |
| --- | --- |
| Nodes assign clients | It needs agreement between nodes, also during the faults that move clients. Not built. |
| Judge by reply times | They rise only when a node is nearly full, and a slow network raises them all. Kept only for passing single reads on. |
| Move to the emptiest group | All 190 clients would find the same new node at once. Not built. |
| **Pongs carry the load. Each second a client compares one random group, and moves with a chance of half the relative gap** | It needs no new message, and no extra ping once loads are even. |

`balance_test.go` runs real dispatchers by a made-up clock:

| Case | Result |
| --- | --- |
| 200 clients, 20 nodes | 4 to 18 became 9 to 11 within 30 s, in 45 moves. None moved in the fifth minute. |
| An empty node among 19 that have ten clients each | It had 9 within 10 s, and never more. |
| A zone of 40 clients shrinks to room for 24, and grows again | 22 stay, and then all 40 are back. |

A lost node's clients do not all return with it, or the first node back in a zone would get the whole zone's. The same rule brings them.
Idle connections are still pinged every 2 s, now all in one wake-up. A longer pause would let clocks drift by as much as the pauses that the client must notice.

## Hedges kept an overload going

We scaled `BenchmarkLostNode` to three processors: six stand-in nodes that sleep 200 µs for each read, and twelve applications at 70% of their capacity. One node is closed.
This is harsher than Tramline, since one application is 35% of a node and 50 queued reads are already late.

**Wrong guess: the loss comes from where the dead node's clients go.** Every node was full *before* the kill. A node that takes 3 ms to get round its clients looks silent,
reads that left a silent node had no budget, and the doubled work kept every node that slow.

| Each row adds to the last | Runs | Failed a second, of 21,000 | `lost_s` in 4 s |
| --- | --- | --- | --- |
| Before | 1 | 4,364 | 4.05 |
| While 5% of reads are answered in vain, hedge only reads that are 8 delays old | 2 | 0 | 1.30, 2.82 |
| Then hedge only if the node has been silent for that long | 5 | 0 to 94 | 0.10, 1.34, 1.54, 3.15, 3.22 |
| **Wait as long if the next node is slow too** | 3 | 0 | 0.25, 1.00, 1.22 |

Waste is known only after a whole backlog has been hedged, which is why the last rule is needed. Passing reads on from a slow node, and not only from one with 128 in flight,
made no difference beyond this noise: without it, the third row gave 1.56 and 1.73.

The target of 0.05 is not met here. In the last run two nodes stayed full while three had room: twelve such applications do not divide among five nodes. [Their turns now do](losing-a-node.md).
