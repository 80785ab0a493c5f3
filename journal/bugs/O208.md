# O208: A restored shard served a bucket's outdated rows

## Found by
An independent tester (a model), on real processes.

## How it showed
A bucket moved to another shard, took a write and moved back. That shard was removed, and the first was restored to before all this. The writer got the older row.

## Cause
Only the latest release is remembered. Another shard's counted only while that shard was unheard, and a removed one passed for heard.

## Fix
A removed shard's release stands, and so does a later claim of the same shard, so the bucket is refused until it is seized. A store of one shard refuses no claim. There, the removed shard's tokens get `LOST` instead.

## Cost
A command after such a restore, as when the shard is still listed.

## Test
`TestARestoreToBeforeABucketLeftAndCameBackIsNoticed` fails without the fix.
