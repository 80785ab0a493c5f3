# UR2: clearing one released bucket ended the refusal for another

## Found by
An independent tester (a model), who was asked to break the fix of [UM4](UM4.md).

## How it showed
Two buckets were released together, while 16 rows of one were updated and a row was inserted in the other. Once the first bucket's rows were deleted from the old shard, the new row read as absent.

## Cause
The application wrote during the move, against its steps. A node held 16 such rows for a table, lowest bucket first, and none of the later buckets.

## Fix
A release now closes its buckets and waits for open writers, so no such row can be committed. See [confined-rows.md](../confined-rows.md). What follows is the earlier fix, which is deleted.

Beyond those 16, each bucket gets one row, up to 256 rows for a table.

**What that left:** the refusal still ends with the rows that are held. So it ends early if only those are deleted, or only some of very many buckets.
etcd keeps one row, so after all nodes restart it ends with that row. A record of buckets, and a scan to end it, were not built: larger changes here twice caused wrong answers ([K5](K5.md), [TH7](TH7.md)).

## Cost
That of the triggers: see [confined-rows.md](../confined-rows.md).

## Test
`TestAReleaseWaitsForAnOpenWriteAndTheTakeDemandsIt` and `TestNoWriteGetsInOnceAReleaseHasBegun`.
