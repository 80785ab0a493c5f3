# W15: a partition with a primary key of its own left stale rows

## Found by
An independent tester (a model).

## How it showed
With a narrower key, 198 to 200 old keys were served after an update of the parent's other key column. With the same columns in another order, a scout named the wrong keys.

## Cause
The log names a row's old key by the partition's own primary key. The scout also took the order of the columns from it.

## Fix
A partition whose key has other columns is refused. The scout takes the order from the parent. Both came with 8e69c2d.

## Cost
One more kind of table is refused.

## Test
`TestWhatTheStreamCannotConfirmIsRefusedByName` failed with the refusal taken out. `TestAScoutNamesAKeyInAnAwkwardPlaceOrElseItsTable`, adapted to c2c423e, got the reversed key.
