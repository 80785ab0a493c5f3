# UD2: no LOST after a shard's removal, on a node that had restarted since the failover (partly open)

## Found by
An independent tester (a model).

## How it showed
A failover lost a write, and the node restarted. It answered `LOST` until the shard was emptied and removed, and then served the older row in silence.

## Cause
The last view of a removed shard judged only parts of runs that it knew, since an unknown run might be a later one.

## Fix
It also judges a part that is known to be older than itself: the part names this shard by its badge or database, the node saw the shard give up all its buckets at a later epoch than the part's,
and the log was confirmed after that. A lost log may itself have had moves, and so any epoch. So a writer's part also counts as older if it names this database and lies behind the end of its log.
If the buckets were seized from a silent shard, a part of an unknown run is refused, as in [TY6](TY6.md).

**Still open:** a part of an unknown run with a higher timeline and an epoch that is no lower, as an undone failover leaves. A failover after the shard's last move, which the nodes missed, gives the same token, and `LOST` would be false for that.

## Cost
None.

## Test
`TestALossInARunThatTheNodeNeverSawOutlivesItsShard` fails without the fix, and has eight parts that must not be reported. `TestALossInAnUndoneFailoverThatHadAMoveOutlivesItsShard` is expected to fail.
