# TC7: no `LOST` when a take was undone and the move then abandoned

## Found by
An independent tester (a model).

## How it showed
A failover lost a take and a write after it. Once the old shard had seized the bucket back, the writer read the older row with no error.

## Cause
The new shard no longer knew of the bucket, and its lost epoch was compared with the old shard's, so the token seemed not to concern the key.

## Fix
A lost or doubtful part concerns any key that has ever moved, if it names the key, is ahead of its shard's epoch, or that shard is remembered to have claimed the bucket.

## Cost
A token for a whole shard can report its loss on a key that had moved between two other shards.

## Test
`TestAWriteThatWasLostWithATakeIsReportedAfterTheMoveIsAbandoned`. Without the fix both sessions got the older row.
