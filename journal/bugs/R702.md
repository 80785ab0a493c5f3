# R702: A move that copied a partition's dump gave the new shard's sessions `LOST` (partly open)

## Found by
An independent tester (a model), on real processes. It was never released.

## How it showed
A mover ran `pg_dump -t` of a bucket's partition into a shard that had never had it. All earlier tokens of that shard got `LOST`.

## Cause
The trigger and the birthmark that a dump brings [count as a restore](V406.md).

## Fix
They do not if a mover has filled the partition with only rows of buckets that the shard has never had. Such a load changes none of the shard's answers.
A drop of a partition of that name still counts, so the rule needs the event triggers.

To spare every mover would have hidden real restores, since the manual has those from before a move run as one.

## Still open
An empty partition, or one whose buckets return, looks like the shard's own older dump. The partition's bounds could tell under some routings. That was not tried.

## Cost
A mover's dump of a partition has its rows read twice more.

## Test
`TestOnlyAPartitionThatCannotBeTheShardsOwnIsLoadedWithNoAlarm` fails without the fix. `TestABucketReturnsAsADumpOfItsPartitionWithNoAlarm` is expected to fail.
