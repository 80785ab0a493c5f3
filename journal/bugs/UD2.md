# UD2: no LOST after a shard's removal, on a node that had restarted since the failover

## Found by
An independent tester (a model).

## How it showed
A failover lost a write, and the node restarted. It answered `LOST` until the shard was emptied and removed, and then served the older row in silence.

## Cause
The last view of a removed shard judged only parts of runs that it knew, since an unknown run might be a later one.

## Fix
It also judges a part that is known to be older than itself: the part names this shard by its badge or database, the node saw the shard give up all its buckets at a later epoch than the part's,
and the log was confirmed after that. Other parts of unknown runs still get no `LOST`, since it could be false. [TY6](TY6.md) lists that: the buckets were seized from a shard that was down, or the lost log had itself moved buckets.

## Cost
None.

## Test
`TestALossInARunThatTheNodeNeverSawOutlivesItsShard` fails without the fix, and has five parts that must not be reported.
