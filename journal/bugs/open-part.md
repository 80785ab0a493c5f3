# open-part: an open part stayed in a token whose shard was never read

## Found by
An independent tester (a model), by reading the fix of [TE4](TE4.md).

## How it showed
A session that wrote on one shard and read only another kept the part for good. A dozen of them would make its tokens lose their keys. No release had it.

## Cause
Only a read of its own shard lowered it.

## Fix
A node drops it 2 s after it first saw it, when every read reflects what it stands for.

## Cost
A node remembers up to 16,384 such parts.

## Test
`TestAnOpenPartLeavesATokenThoughItsShardIsNeverRead`, which failed before.
