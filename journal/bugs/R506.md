# R506: A new partition under a dump's settings gave LOST

## Found by
An independent tester (a model), on real processes.

## How it showed
A migration began with pg_dump's header, and attached an empty partition. Every token of the shard got `LOST`.
The other way round, `pg_restore --clean -t` of a partition left it detached, and its rows were gone with no `LOST`.

## Cause
[V406](V406.md) took each `ATTACH PARTITION` under those settings for a restore, and nothing else.

## Fix
That rule is gone. Under those settings, it now counts if a cached partition is dropped, or a command brings one of Freshet's triggers. The birthmark counts in any session.

## Cost
If the partition was dropped by hand, its restore is noted after its rows and no longer before. A session that reads in between is not told, as it already was not after the drop.

## Test
`TestANewPartitionUnderADumpsSettingsIsNoRestore` and `TestARestoreThatLeavesAPartitionDetachedIsNoted` fail without the fix. `TestAPartitionsDumpWithNoCommentsIsNoted` keeps what the old rule caught.
