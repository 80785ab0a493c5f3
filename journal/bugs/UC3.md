# UC3: False LOST for a store that a shard's URL had once led to

## Found by
An independent tester (a model).

## How it showed
Nodes ran for 3 s with another store's URL. From then on, every token of that store got `LOST` from them, also after restarts.

## Cause
The fix of [TY1](TY1.md) took any badge that was ever seen under a shard's number for this store's.

## Fix
That fix is undone.

## Cost
TY1 was open again, until a narrower fix. The field `Badges` is no longer written to etcd's `past/SHARD`, and is ignored there.

## Test
`TestAStoreThatTheShardsURLOnceLedToIsAnotherStore` got `LOST` before. The tester's script holds now.
