# U402: A dump or pg_upgrade left partitioned tables unchecked

## Found by
An independent tester (a model), on real processes.

## How it showed
Their absent keys were refused on every shard, until `freshet.publish()`.

## Cause
The fix of [W408](W408.md) doubted a partition with no stamp, and a dump leaves out the comments on inherited triggers.

## Fix
Such a partition is doubted only if it was attached after it had got its trigger for `TRUNCATE`. A restore attaches first.

## Taken back
That rule gave a wrong absence, [X405](X405.md): a dump of a checked partition is the same as that of an unchecked one. The refusal is now [the rule](U404.md), and names its remedy.
`TestADumpsRowsAreDoubtedUntilTheyAreRead` has replaced `TestADumpLeavesAPartitionedTableChecked`.
