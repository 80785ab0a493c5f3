# Background reads, and repeats of refused ones

## A scan took the other reads' permits

Fairness goes by client, so a scan that shares a client with ordinary reads took about half of their fills. Only the caller knows which read can wait, so it now says so.

| Where | What a background read gets |
| --- | --- |
| The client | It shares no get with an ordinary read, and leaves half of each budget for hedges. |
| The node | At most 4,096 wait. They do not count against their connection's other reads. An ordinary read of the same key promotes the want at once. |
| The guard | It goes last, and only while the bucket is three quarters full and a quarter of the fill window is free. |

Ranking alone left the bucket empty, so an ordinary miss waited for the next permit. In the simulator, at a limit of 256, 15% of them were then late, and 0.4% are with the reserve.

Six real nodes had one client with 6,000 ordinary reads a second, and a scan at five times the origin limit, for 10 s. Each row is one run on a crowded machine.

| The scan is | Ordinary reads refused | Their `lost_s` | Origin reads a second, of 768 |
| --- | --- | --- | --- |
| Absent, for 5 s | 0 | 0.00 to 0.01 | 220 |
| Ordinary | 840 | 0.19 | 758 |
| **In the background** | 0 | 0.01 | 720 |
| The same, with nodes of release 0.5 | 314 | 0.15 | 761 |

**The mark.** A node of release 0.5 closes a connection whose get has an unknown bit, so a new bit would need a negotiation. A forwarded get already names a client and counts its waiting reads.
The highest count is now the mark. An old node takes such reads for those of a separate client with a flood of misses, so it answers them, and favours the others a little.
Stock clients ask by their connection's name, which is the one setting that all of them repeat across a pool.

## Stock clients repeat a refusal

redis-py and ioredis take `TRYAGAIN` for a slot in motion, and repeat the command up to 16 times. Each repeat waited its own second.

| Option | Verdict |
| --- | --- |
| Another error, which they do not repeat | Programs test for `TRYAGAIN`, as the manual tells them to. |
| The node remembers refused keys | Another client's first read would then lose its wait. |
| A connection remembers them, and refuses every repeat at once | No repeat could ever bring the row in. |
| **The same, but one repeat in 250 ms may wait for 50 ms** | Chosen |

With the table locked, redis-py gave up after 1.5 s, where it took 16.4. ioredis ends at its own timeout of 1.5 s either way, but the node now refuses most of its further repeats without queueing them.
A pool that sends each repeat on another connection still waits once on each.
