# UK2: No LOST and no refusal after a lost shard's buckets were seized from its backup

## Found by
An independent tester (a model).

## How it showed
A shard was lost for good, and its buckets were seized from a backup. A session whose write was 3 s old by then got the older row at once. One whose write was newer got it once the shard was removed.

## Cause
A settled write was taken to have moved with its bucket, which holds only after a release. And the refusal of [TJ6](TJ6.md) went with the shard.

## Fix
The read was first refused while the write's shard was last heard to own the key, however old the write. Now that the shard [records a seizure](../runs.md), it gets `LOST`, and a read of another key leaves that write in the token.

## Cost
Idle sessions get one `LOST` on the seized keys even if the backup had their writes.

## Test
`TestASettledWriteIsTakenToHaveMovedOnlyIfItsBucketWasReleased` fails without the fix. `TestAWriteOnASeizedShardIsNotPassedOverOnceThatIsRemoved` has it on real servers.
