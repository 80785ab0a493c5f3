# slow-fingerprint: a probe waits for a walk of all partitions

## Found by
The measurements in [Partitions](../partitions.md#what-is-left).

## How it showed
With 10,000 partitions a fingerprint took 785 ms on average, on a member that was short of CPU. Reads waited meanwhile.

## Cause
A probe takes the catalog's fingerprint whenever a partition is invalidated, as by `ANALYZE`, and every 5 s for each 100 relations. There is no proof until it has finished.

## Fix
A probe [reads only the groups of partitions that were invalidated](../one-table.md#large-catalogs), and one more in turn. There is no regular walk of them all.

## Test
`TestManyPartitionsAreNotWalkedWhenAFewChange` fails without the fix. It counts the relations that are read, and does not time them.
