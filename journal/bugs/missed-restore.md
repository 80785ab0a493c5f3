# missed-restore: A node that missed a restore gave discarded rows in the next run's name

## Found by
An independent tester (a model), in one of 2,000 seeds that mixed restores, failovers and nodes that were away.

## How it showed
1. A node without scouts applies run A's log up to 200, and is cut off. A is restored to 100 as B, which writes on to 300. A session gets its `LOST`.
2. A replica is promoted at 300. The node comes back within 2 s, and sees a failover that keeps all of its entries.
3. The others tell it of B. It gives the session A's discarded row, with a position in B's name.

The session's next read, on any other node, gave an older row with no `LOST`.

## Cause
What a node learned from others changed its verdicts on tokens, but not its entries.

## Fix
A node remembers the runs whose entries it has taken across a failover. It reloads the shard once other nodes or etcd show that such log was discarded.

## Test
`TestANodeThatMissedARestoreAndSeesAFailoverGivesNoDiscardedRow` failed in 9 of 40 seeds.

## On real processes
Three nodes without scouts, a primary and a replica. The node that keeps no shard was cut off while both servers were restored, outgrew the old log and failed over. Eight threads read from it with the token that `LOST` had given.
The load average was 120 to 150 on 32 cores.

| Build | Runs that gave the discarded row, and then an older one with no `LOST` | The node was away for |
| --- | --- | --- |
| 0.5 | 5 of 6, in 2 to 120 reads. The sixth gave a needless `LOST` to every read. | 0.7 to 1.2 s |
| d043d1c0, with the fix | 0 of 6 | 0.6 to 1.0 s |

The first two stagings showed nothing on 0.5. A paused node finds the keepers' word of B in its sockets, and a keeper whose connection is refused queues that word for 1.5 s. The cut must lose what was sent, and then reset the connections.
The history must also fit into the 2 s for which the node's last proof lasts. On a slow machine an end-to-end test would pass with or without the fix, so the simulator's is the only test.

## In release 0.5
A second reader (a model) played this history in 0.5's simulator. With or without scouts, it gave an older row with no `LOST` in 21 of 40 seeds, and a variant gave stale reads of a surviving write in 31 of 150.
With the fix, about 4,000 seeds of such variants had no violation.

## Needless alarms
With scouts, those variants gave 1,915 needless alarms in 200 seeds. The returning node looks back for its landmark in A's log, and hears of B while it waits. The landmark is missing, so the node cut every earlier run back to what A had recorded.
That included B, and the node passed the cut on to the others. Now the answer cuts only the runs that the node knew when it asked. The outcome is the same as if the word of B had come after the answer, which could always happen.

| The node is away for about | 0.75 s | 1.3 s | 1.9 s | 2.6 s | 4 s |
| --- | --- | --- | --- | --- | --- |
| Needless alarms in 40 seeds, before | 462 | 202 | 374 | 343 | 24 |
| After | 166 | 0 | 0 | 0 | 0 |

`TestANodeThatMissedARestoreRaisesNoAlarmAboutTheRestoredRun` had 377 without the change.
At 0.75 s, B lasts only 0.4 s, and there are 179 alarms without scouts too. In the one seed that was read, a keeper raised them before the node had returned, so they belong to [false-lost](false-lost.md).
