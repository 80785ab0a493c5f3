# L811: large rows that nobody read evicted rows that were being read (open)

## Found by
An independent tester (a model).

## How it showed
A node of 64 MB held all its 40,000 active rows of 1 kB. A writer inserted five rows of 3.9 MB a second, which nobody read, and 8% of reads then missed.

## Cause
`Shard.applyChange` stores a small commit's rows unasked, whatever their size. `partition.arenaFor` puts one that is too large for probation into the main arena, where `sweepMain` evicts wanted rows for it.

## Fix
None yet. Do not store a row that nobody has asked for if it is too large for probation, and the main arena would be crowded. Its first read is then a miss.

## Test
`TestALargeRowThatNobodyReadsEvictsNoneThatIsRead` is expected to fail.
