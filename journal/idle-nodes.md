# What a mostly idle full copy costs

**Problem.** At 20 nodes and 12 applications, Freshet over sockets serves 1.0 of Valkey's reads for each core, of a target of 1.2. [The gap is in the nodes](client-wake-ups.md#a-bell-in-gos-poller), which take about 62% of the cores.
They would have to get 27% cheaper. **Nothing here comes near that, and none of it was kept.**

**Method.** `compare` ran tramline.yaml with a smaller active set, `--nodes 20 --apps 3 --scale 0.25`: 31,000 reads and 630 writes a second. Its six processors were shared with much other work, so latencies mean nothing.

## The profile

The nodes took about 1.4 cores, and their threads were switched in 21,000 times a second. These are shares of `perf record -g`, kernel included.

| Work | Share |
| --- | --- |
| Sleeping and waking: Go's scheduler 13, the loop's own 10, Go's monitor 4 | 27% |
| Peers' sockets | 13% |
| Clients' reads | 8% |
| The keepers' logic | 8% |
| Applying the feed; storing fills | 4%; 3% |
| Probes, streams and fills' queries | 6% |
| Making huge pages as the cache grows | 5% |
| Decoding; encoding | 5%; 1% |
| The collector | 3% |
| All else, none of it over 1% | 20% |

So encoding the feed once for all copies would save under 1%, and was not built.

## Attempts

Separate runs differed by more than any change. So in 29b160d the changes take turns of one second, on all nodes of one run, and we added up the threads' `schedstat` for each second.
Cells are ratios to the unchanged seconds of each run. Figures with quartiles in brackets are from 22 or 40 pairs, and the others from 8 or 12.

| Change | CPU time | Switches |
| --- | --- | --- |
| The loop parks after 1 ms, not 5 | 1.05 | 1.17 |
| After 25 ms | 0.96 | 0.94 |
| It yields by `runtime.goyield`, which wakes no thread | 0.96 | 0.88 |
| That, and it keeps its processor between ticks | 0.92, 0.89 | 0.83, 0.83 |
| The same, made safe for timers (7483edc) | 0.95 (0.90 to 1.00) | 0.91 |
| Five tickers of chores and heartbeats share one wake-up (71283a4) | 0.95, 0.86, 1.00 (0.94 to 1.05) | 0.95, 0.91, 0.95 |
| Fills and news that nobody awaits may wait 105 ms for a packet, not 25 | 0.99, 0.97 (0.90 to 1.06) | 0.97, 0.96 |
| A fill goes only to the node that asked | 0.91 (0.88 to 0.99) | 1.00 |

**A trap.** A loop that only yields in place stopped Go's timers for 2 s, in four of six runs of a test. It leaves its park on the one thread that watches the timers, and the runtime wakes another only when it preempts the loop.
With that mended the gain was 5%, which does not pay for depending on the runtime's insides.

**The last row has the most to give.** Most fills are of cold rows that nobody reads again, yet twenty nodes decode and store each, and the full load has four times as many.
But a hot key would then cost an origin read for each node. Sending a key to all at its second miss would make that two, where we promise one. To keep the promise, a keeper would have to remember who has each such row, and fetch it from there. That was not built.

## The waits of a fill

By the code, no timer lies on a miss's path while permits last: the want, the query and the result each leave at once. A result waits for a round of probes only if its replica's word cannot release it.
In one run that was 254 of 36,500 fills, or under one read in ten thousand. So it does not explain tramline.yaml's p99. The hops themselves could not be timed on that machine.
