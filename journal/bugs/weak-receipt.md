# weak-receipt: A move accepted a copy that had lost writes to columns that are not cached

## Found by
A review by a model, by reading.

## How it showed
If any table had `columns`, a copy that had missed a write to another column passed, unless a shard had restarted, and then once in 2^17 times. Any wrong copy passed once in 2^24 times, not 2^32.

## Cause
One receipt of 64 bits carried two digests, since the old shard could not know which the new one would need.

## Fix
A receipt covers all columns, with 32 bits. A mover whose copy is meant to differ asks for one of only the cached columns, with `freshet.check_uncached = off`. That has 32 bits too, and one flipped bit tells the take its kind.
To compare all columns had been tried and taken back, because it left buckets with no owner and no way on. The error now names the way.

A release that was repeated after a crash also read the other columns again, even if the rows had been deleted since. It now fails unless the cached columns still match.

## Cost
A mover that leaves such a column out must add the setting. The take always hashes those columns. If a table has `columns`, both shards of a move need the same set-up format. The stored digests are unchanged.

## Test
`TestACopyThatMissedAWriteToAColumnThatIsNotCachedIsRefused` and `TestNoNewReceiptIsMadeOfRowsThatChangedAfterTheirRelease`. Both failed without the fix.
