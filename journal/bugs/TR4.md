# TR4: a take advised seizing buckets whose rows were not there

## Found by
An independent tester (a model), who was asked to break the fix of [take-advice](take-advice.md).

## How it showed
The new shard was restored to before the copy. The take's error advised `freshet.seize`, which served the bucket with no rows.

## Cause
The advice asked only whether the shard had been written to, and not whether it still had the copy.

## Fix
With no rows in the buckets, the only advice is to copy. Otherwise the error gives their number, and advises a seizure only if the whole copy is still there. The shard cannot check that: the receipt holds only a digest.

## Cost
None.

## Test
`TestATakeDoesNotAdviseToSeizeBucketsWhoseRowsAreNotThere`, which failed before.
