# U408: Beside def741c's nodes, one miss cost up to four origin reads

## Found by
An independent tester (a model), on real processes.

## How it showed
On six mixed nodes, 100 shared misses cost 203 to 439 origin reads in 4 of 7 runs. No answer was wrong, and the limit held.

## Cause
By reading: the releases gave one catalog different fingerprints, so a node rejected the other keeper's fills.

## Fix
[That of the fingerprints](mixed-fingerprints.md). Five runs then cost 100 to 104 reads.

## Cost
As there.

## Test
As there. No test counts the origin reads of a mixed cluster.
