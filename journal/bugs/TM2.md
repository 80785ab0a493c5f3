# TM2: misses of large rows took a node past its memory

## Found by
An independent tester (a model).

## How it showed
With `memory: 32MB`, 332 MB are allowed. Reads of 12 MB of compressible `jsonb` on 16 shards took a node to 457 MB, and of 4,000,000 control characters on one shard to 491.

## Cause
A fill's row was charged by its size on the wire, after it had been received. Each connection could receive 16 MB, and the encoder grew a value sixfold before it looked
at the limit: 134 MB of allocations for one row. Streams (8 MB a message) and scouts (64 MB a record) had only a bound for each connection too.

## Fix
Package `room` is one budget of 44 MiB for a process, from which every reader takes before it allocates. Nobody waits for it.

| Reader | With no room |
| --- | --- |
| A fill | It discards the row as it arrives, and that one fill fails. |
| The encoder | It fails. It also stops at the row's limit, and copies a nested value at most once. |
| A stream | It keeps a change's key and short values, so the entry is removed and not replaced. |
| A scout | It keeps the first 128 KiB of a record, and names the table if the key lies past them. It ends if the record lists transactions or locks. |

| Peak resident size in MB, one run each on a busy machine | Before (the tester's runs) | After |
| --- | --- | --- |
| 12 MB of `jsonb`, 16 shards | 408, 457 | 113 |
| Control characters, one shard | 491 | 95 |
| Legal rows of 3 MB, 32 shards | 345 | 199 |

That was not enough. With reads and updates of 3 MB rows on 48 shards at once, a node still reached 553 MB. A heap profile showed 161 MB of streams' buffers whose room had been
given back: each decoder's scratch space pointed into its last message. Decoders now clear that, and the same load reached 282 MB.

Each shard still costs its connections' fixed buffers: an idle node had 31 MB with one shard, and 46 with 32.

## Cost
A burst of large rows has more fills tried again, and more large updates cost a fill. A scout ends at a commit record of over 36 MiB, where it was 64, but no longer at any other long record.

## Test
`TestMissesOfLargeRowsKeepANodeWithinItsMemory` (410 MB before), `TestARowIsNotReceivedWithoutRoom`, `TestEncodingAllocatesLittleMoreThanTheLimitAndOneCopy`,
`TestAStreamWithNoRoomForALargeRowNamesItsKey`, `TestADecoderKeepsNoPartOfAMessage` and `TestAScoutReadsPastRecordsThatItCannotHold`.
