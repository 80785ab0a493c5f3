# H707: A seizure that a restore had undone hid a later one

## Found by
An independent tester (a model), with random histories on real processes.

## How it showed
A shard seized a bucket back, and was restored to before that. It took a write, and another shard seized the bucket without it. The session got the older row with no `LOST`. def741c has it too.

## Cause
The record of seizures only rises, as in [H706](H706.md). A shard that it named as the last to seize a bucket was taken to have lost nothing there, whatever its present claim was.

## Fix
That exception is gone. A shard's present claim is held against the other shards' last seizure.

## Cost
None was seen.

## Test
`TestASeizureThatWasUndoneHidesNoLaterOne` got the older row without the fix.
