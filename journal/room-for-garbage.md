# Room for garbage

**Problem.** At [the real size](where-the-time-goes.md), a lost zone had 10 to 30% of all reads refused, long after the failovers were over.

**A wrong guess.** The busiest nodes had three times their share of reads, so we blamed the clients' probation. But those nodes were the freshest: clients went where they were answered.

**Cause.** A node's live heap is about 100 MB there, most of it the keepers' logs, and Go's limit was 1.5 times the least recent size plus 40 MiB.

1. The zone's loss empties some logs, so the limit falls.
2. Three seconds later 21 shards fail over. Reads wait, new keepers fill their logs, and garbage goes from 70 to 200 MB a second.
3. The limit stays where it was for 6 s. It followed the least of 20 samples, and those were taken by the node's chores, which were late.
4. The collector runs 12 to 18 times a second, and whoever allocates must help it and give pages back. So the feed falls behind, and more reads wait.

**The trial.** One run each on the same 75 machines, 811cf404 first, and then that with no limit and `GOGC=400`. Nodes had 4 GiB.

| | The limit | None |
| --- | --- | --- |
| Collections a second: calm; at worst | 2; 18 | 0.2; 1 |
| Refused from the zone's loss until 10 s after its return | 10.1% | 1.3% |
| From cold to 95% absorbed | 18 s | 14 s |
| With no fault: keys refused; p99, and a bare round trip's, ms | 163,747; 631 and 117 | 156; 102 and 95 |
| Nodes' cores | 51 | 43 |

**Options.**

| Option | Why not, or what it does |
| --- | --- |
| No limit | The heap reached 660 MB, where the manual promises 300 beside `memory`. A container that is sized by it would be killed. |
| Let the heap use what the rows leave free | Dead rows fill that in time, so the room would vanish after some minutes. |
| Make less garbage | Worth doing, but a fault trebles whatever is left. |
| **An eighth of `memory` past 1 GiB, up to 384 MiB** | A small node loses no row. One of 4 GiB holds 9% fewer, and one of 12 GiB 3%. |
| **The limit is set apart from the chores, and is at least a quarter above the newest size** | This ends the spiral on a small node too, though its collector stays busy. |
