# UK2: No LOST and no refusal after a lost shard's buckets were seized from its backup

## Found by
An independent tester (a model).

## How it showed
A shard was lost for good, and its buckets were seized from a backup. A session whose write was 3 s old by then got the older row at once. One whose write was newer got it once the shard was removed.

## Cause
A settled write was taken to have moved with its bucket, which holds only after a release. And the refusal of [TJ6](TJ6.md) went with the shard.

## Fix
While the write's shard was last heard to own the key, the read is refused, however old the write. That outlasts the removal: see [TY6](TY6.md).
The session is refused and not told `LOST`, for the reason that TJ6 gives. A settled write still leaves its token on a read of another key while the shard is listed, which is [K4](K4.md).

## Cost
Idle sessions are refused on the seized keys even if the backup had their writes.

## Test
`TestASettledWriteIsTakenToHaveMovedOnlyIfItsBucketWasReleased` fails without the fix. `TestAWriteOnASeizedShardIsNotPassedOverOnceThatIsRemoved` has it on real servers.
