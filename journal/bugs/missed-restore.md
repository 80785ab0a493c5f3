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
`TestANodeThatMissedARestoreAndSeesAFailoverGivesNoDiscardedRow` failed in 9 of 40 seeds. It was not played on real servers.

## In release 0.5
A second reader (a model) played this history in 0.5's simulator. With or without scouts, it gave an older row with no `LOST` in 21 of 40 seeds, and a variant gave stale reads of a surviving write in 31 of 150.
With the fix, about 4,000 seeds of such variants had no violation. With scouts they give many needless alarms: 1,915 reads in 200 seeds, against 10 without.
