# L301: Nodes that knew of one shard served the old rows of a moved bucket

## Found by
An independent tester (a model), on real processes.

## How it showed
A file added a shard and changed a table's routing, so the cluster did not take it. After a move, plain, strict and session reads gave the old shard's row without end, and then none.

## Cause
With one shard in the file, nodes did not compare their routing with the set-up's, since that shard has every bucket. Nothing checked that it still had.

## Fix
The exception holds only while the shard owns every bucket. That fact is part of the catalog's fingerprint.

## Cost
On a store of one shard, the catalog's check also reads `freshet.ownership`.

## Test
`TestAFileWithOneShardIsHeldToTheSetUpsRoutingOnceABucketHasLeft`, which failed without the fix.
