# L804: large rows never fitted the advised memory (open)

## Found by
An independent tester (a model).

## How it showed
A node with `memory: 512MB` held only 97 to 107 of 127 rows of 3 MB, so 15 to 23% of reads missed for good. The manual's sizing says that they fit.

## Cause
Keys hash to partitions of at most 16 MiB, each of which holds four such rows. So some partitions evict while others are half empty.

## Fix
None yet. Keep rows over a few hundred kB in one arena for the whole memory, with a small record in the partition. Local readers share that layout, so it is a new format.

## Test
`TestLargeRowsFitTheAdvisedMemory` is expected to fail.
