# H10: One long token stalled a client, and a foreign part never left its session

## Found by
An independent tester (a model).

## How it showed
A header of 28 KB held up all of a client's reads for 1 s. A part of an unknown shard made every hit of its session wait.

## Cause
Merging tokens was quadratic, and only a read of a part's own shard shed it.

## Fix
A node refuses a token with more parts than a session can come by. It sheds a part of an unknown shard 2 s after first seeing it, unless that has a [badge](TB1.md).

## Cost
None known.

## Test
`TestATokenOfTooManyPartsIsRefusedAndFailsNoOtherRead` and `TestAPartOfAnUnknownShardLeavesTheSession`, from the tester's cases. They pass, and were not run again without the fix.
