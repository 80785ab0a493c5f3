# UC5: False LOST after a new shard took a removed one's number

## Found by
An independent tester (a model).

## How it showed
A shard was drained and removed, and a new one added. Once the nodes had restarted, the old shard's tokens got `LOST` for writes that had moved with their buckets.

## Cause
As in [UC3](UC3.md). etcd's record of the old shard's badge outlived it.

## Fix
The fix of [TY1](TY1.md) is undone.

## Cost
TY1 was open again, until a narrower fix.

## Test
UC3's test has the same rule. The tester's script holds now.
