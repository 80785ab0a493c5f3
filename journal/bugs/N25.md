# N25: A recovery to before a failover kept discarded rows, and hid new writes

## Found by
An independent tester (a model).

## How it showed
Every kind of read gave the discarded value, 17 s after a newer write.

## Cause
A recovery names the timeline that it was heading for as its parent, so its history has forks that go backwards. They were taken as written.

## Fix
`parseForks` lowers each fork to those after it. Entries now outlive only a plain failover: a history that descends from the node's, by a fork with no recovery target.
That also ends a lead: an entry that one fork had dropped could count again after a later fork of the same timeline.

## Cost
Any recovery, or a second promotion from an earlier timeline, empties the shard.

## Test
`TestARecoveryToBeforeAFailoverDiscardsWhatFollowed` and `TestARecoveryToBeforeAFailoverLeavesEveryTimelineThere`. The first got the discarded row before the fix. `TestEntriesOutliveOnlyAPlainFailover` fails in three of its cases with the second rule taken out.
