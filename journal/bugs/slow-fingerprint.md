# slow-fingerprint: a probe waits for a walk of all partitions (open)

## Found by
The measurements in [Partitions](../partitions.md#what-is-left).

## How it showed
With 10,000 partitions a fingerprint took 785 ms on average, on a member that was short of CPU. Reads waited meanwhile.

## Cause
A probe takes the catalog's fingerprint whenever a partition is invalidated, as by `ANALYZE`, and every 5 s for each 100 relations. There is no proof until it has finished.

## Fix
None yet. The regular fingerprints were spaced out, but each takes as long as before.

## Test
`TestManyPartitionsAreNotWalkedWhenOneIsAnalyzed` is expected to fail. It counts the walks, and does not time them.
