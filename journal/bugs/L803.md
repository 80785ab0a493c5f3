# L803: the last save of large rows took a node past its memory (open)

## Found by
An independent tester (a model).

## How it showed
A node with `memory: 1000MB` and 16 processors held rows of 3.5 MB from 32 shards. At `SIGTERM` it reached 1,640 MB, where the manual allows 1,300. A container would be killed before its files are in place.

## Cause
The last save has a `saved.Scanner` for three processors in four, and each has a block for each shard. A block grows to the largest row that it has had, and stays so. `bufferBytes` sizes only one scanner's blocks, and only for small rows.

## Fix
None yet. Write a row that is larger than a block from one buffer for each scanner, and divide `bufferBytes` among the scanners.

## Test
`TestAScannerKeepsNoLargeRowForEachShard` is expected to fail.
