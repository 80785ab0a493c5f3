# L302: A restored shard's writes to a moved bucket vanished with no LOST

## Found by
An independent tester (a model), on real processes.

## How it showed
A shard was restored to before a move, and took a write to the bucket that had left. The operator released it again. The writer then got the new owner's older row.

## Cause
The second release had the first one's epoch, so the owner's take seemed to follow from it.

## Fix
Shards keep the receipts that they give and take, and a former owner's token is kept only if those lead from its release to the present owner: see [receipts.md](../receipts.md).

Four earlier fixes each looked for one more sign of trouble. The last three stay in `cache/fresh/digests.go`, for shards with set-up format 5.

| Sign | What it missed |
| --- | --- |
| A node sees two owners at once | No node runs, or it is frozen. |
| The take's digest of the rows is not the release's | The restore undid two moves, so the epochs differ too. |
| The take follows from no release | The bucket has moved on. |
| The same for a shard's last take | The take compared no rows. The bucket came back, or was split. Two moves were undone and it moved on. |

## Cost
A restored shard's writes that the first move did carry are reported too, unless both releases have the same rows. The write is still acknowledged.

## Test
The tests named `TestAWriteToAMovedBucket...` have each history above. The last row's four were expected to fail until the receipts. `test/e2e/receipts_test.go` adds removed shards, full places and the upgrade.
`TestAWriteIsReportedThoughItsBucketReturnedUncheckedAndLeftAgain` failed for moves that were all made before the upgrade, until the trail took the other shard's earlier take as evidence.
