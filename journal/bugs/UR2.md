# UR2: clearing one released bucket ended the refusal for another (partly open)

## Found by
An independent tester (a model), who was asked to break the fix of [UM4](UM4.md).

## How it showed
Two buckets were released together, while 16 rows of one were updated and a row was inserted in the other. Once the first bucket's rows were deleted from the old shard, the new row read as absent.

## Cause
The application wrote during the move, against its steps. A node held 16 such rows for a table, lowest bucket first, and none of the later buckets.

## Fix
Beyond those 16, each bucket gets one row, up to 256 rows for a table.

**What remains (open):** the refusal still ends with the rows that are held. So it ends early if only those are deleted, or only some of very many buckets.
etcd keeps one row, so after all nodes restart it ends with that row. A record of buckets, and a scan to end it, were not built: larger changes here twice caused wrong answers ([K5](K5.md), [TH7](TH7.md)).

## Cost
A node looks for one held row a second. If it does not see their deletion row by row, as after a `TRUNCATE`, the refusal can last a second longer for each bucket that was written to, up to 256 s. That was not measured.

## Test
`TestClearingOneReleasedBucketDoesNotExcuseAnother` failed before. `TestClearingOneReleasedBucketDoesNotExcuseAnotherAfterARestart` is expected to fail.
