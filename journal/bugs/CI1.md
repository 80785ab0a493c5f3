# CI1: clients that never read took a node to 327 MB

## Found by
CI.

## How it showed
`TestANodeStaysWithinItsMemoryWhateverItsClientsDo` failed on a loaded machine.

## Cause
The live buffers were within their pool, but refused replies left several gigabytes of garbage a second. The collector began only near 200 MiB, and allocation went on while it waited for a processor.

## Fix
While clients hold a quarter of the pool and the process is past Go's memory limit, no large buffer is made. The least limit is 128 MiB, not 200.

## Cost
Large replies get `TRYAGAIN` at such moments. A node whose live heap is between about 50 and 110 MB collects more often.

## Test
That test, unchanged, and `TestNoLargeBufferIsMadeWhileTheCollectorIsBehindOnAFlood`. With 32 threads on four cores, eight runs peaked at up to 271 MB before and 173 MB after.
