# Full links

## The problem

[Two runs at the real size](where-the-time-goes.md) collapsed, on machines whose links carried 1.2 to 1.8 times what a warm node needs.
The first, at 6cb7b01c, filled them with broadcast fills. The second, at 7b4f960b, had narrower fills and the feed first, and was worse. Its samples showed three separate things.

| Seen | Evidence | Cause |
| --- | --- | --- |
| The tier stayed cold | One node got 38 copies a second from homes, and 4,600 fills. A read that waited took 0.5 s. | [Copies were given up on](bugs/cold-on-full-links.md), so each node had each key read from the origin. |
| Seven nodes took no reads after their zone came back | They were joining 90 s later, with more entries than the others. | [Their sample could not suffice](bugs/stuck-rejoin.md). |
| Half of the shards were stale to the end | The other 13 nodes made 10 probes a second, not 500. Their tunnels had room, and `/metrics` answered within 0.8 s. | Probably [rounds of over a second](bugs/long-rounds.md) on the node's loop. |

## The rigs

**The simulator** now gives each node a link for all that it sends, answers included (`lab/sim/uplink.go`). It has 200 ms of buffer in which nothing overtakes, and no packets or CPU time.
The load is Tramline's at a hundredth: 20 nodes with all copies, 20 shards, 20,000 reads a second. `full_links_test.go` has a smaller one.

**Real processes** ran in network namespaces on one crowded machine: 10 nodes, 10 shards and 31,000 reads a second. A `tbf` queue of 150 ms limited each node, and charged 200 bytes for each packet.
A warm node sent 3.4 MB/s. Builds ran side by side, once each, so small differences mean nothing.

## The rules

On a full link, a row that a read has asked for is worth more than any other, and nothing may be sent twice. A link is congested once its polls take 40 ms longer than their quickest.

Each row below leaves one rule out, in the simulator at 1.2 times the warm need, with one seed.

| Rule left out | Refused in the first 25 s, % | Absorbed from 20 to 25 s, % | Origin reads of a shard then, a second |
| --- | --- | --- | --- |
| None | 11.4 | 93.6 | 36 |
| A copy is waited for three times the queueing longer, and for as long as the shard is fresh | 16.2 | 79.5 | 115 |
| No want, result or copy joins a backlog that is 0.5 s old | 14.6 | 93.3 | 34 |
| A second home whose link is congested gets only the hint | 14.3 | 93.8 | 37 |
| A want is repeated later, and a result that is on its way is not sent again | 13.8 | 92.8 | 45 |
| Unasked fills shrink and regrow like TCP's window | 11.6 | 93.4 | 36 |
| All of them: 7b4f960b's rules | 26.8 | 71.3 | 83 |
| 6cb7b01c | 79.2 | 3.5 | 126 |

The last rule gained nothing, and was dropped. It is in 14f42164. Two more have no such figure:

- **A congested link is asked for no second feed.** With it, `TestANodeStaysFreshOnALinkThatCannotCarryItsRows` failed on 8 seeds of 24, not 13. With the model's link also keeping messages in order, it fails on 1 of 48.
- **On a congested link every message waits 10 ms for company,** so such a link takes about 100 writes a second whatever the load. Only a unit test shows that. The namespaces' packets were mostly the clients', and did not fall.

## Results

| Real processes | 6cb7b01c | 7b4f960b | After |
| --- | --- | --- | --- |
| No limit: 95% absorbed by, s | 25 | Not run | 25 |
| 4.6 MB/s: keys refused a second, from 25 to 30 s | 3,431 | 1,035 | 55 |
| And origin reads | 2,658 | 2,946 | 1,427 |
| 5 MB/s, and a zone away for 12 s: nodes still joining 28 s later | Not run | 3 of 4 | None |
| And refused then, % | Not run | 13 | 0 |

With no limit the simulator absorbs 95% after 13 s at 20 nodes, and after 14 s at 4. At 20 nodes its figures are those of 6cb7b01c. In the regression test, 7,500 keys cost 7,795 origin reads, against 11,304 without the rules.

## Wrong guesses

- **That the stale shards came from `TCP_NOTSENT_LOWAT` or the priorities.** The nodes that lost their connections had links with room, and lost their probes too.
- **That a delay in polls shows a backlog of fills.** Polls overtake those, so the simulator had backlogs of 5 s while polls took 0.2. Only the sender knows that age.
- **That a backlog's limit should be tight.** At 200 ms the results were those of 500.
- **That a better sample would bring a zone back.** With hints counted, and half sufficing, four nodes of four were still joining after 28 s at 5.5 MB/s. A node now knows by itself that it kept its rows.

## Limits

- The long rounds were not reproduced, so their fix rests on the samples and on unit tests.
- When hits alone overfill a link, the feed suffers too: at 0.8 times the need, shards were stale 31% of the time. Six seconds after the links had room again, none was, and 0.2% was refused.
- While its link is congested, a second home lacks the new rows. If the first home then dies, they are read from the origin again.
- A tier on full links absorbs long before it hits: at 94% absorbed, a quarter of the reads still waited, most of them for a copy.
- A second feed may be asked for before the polls show the congestion. The one seed of 48 failed because [the node then took its source for silent](bugs/silent-in-a-queue.md).
- With under five copies, fills still go to every holder until its polls take 0.8 s.
