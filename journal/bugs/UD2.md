# UD2: no LOST after a shard's removal, on a node that had restarted since the failover

## Found by
An independent tester (a model).

## How it showed
A failover lost a write, and the node restarted. It answered `LOST` until the shard was emptied and removed, and then served the older row in silence.

## Cause
The last view of a removed shard judged only parts of runs that it knew, since an unknown run might be a later one.

## Fix
It also judges a part that is known to be older than itself: the part names this shard by its badge or database, the node saw the shard give up all its buckets at a later epoch than the part's,
and the log was confirmed after that. A lost log may itself have had moves, and so any epoch. So a writer's part also counts as older if it names this database and lies behind the end of its log.
It also counts as older if it has a higher timeline, as an undone failover leaves, and either a key or a higher epoch: an emptied shard gives no token for a key. And etcd now keeps [every run that a first keeper saw](../runs.md).

A token for the whole shard, at the last epoch and past the log's end, from a failover that no node saw, is part of [K4](K4.md).

## Cost
A needless `LOST` if a shard took buckets again, failed over and was emptied again, all while no node ran.

## Test
`TestALossInARunThatTheNodeNeverSawOutlivesItsShard` has eight parts that must not be reported. `TestALossInAnUndoneFailoverThatHadAMoveOutlivesItsShard` has three that must.
