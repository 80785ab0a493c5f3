# N6: a node that was cut off while DDL was done and undone served the dropped rows

## Found by
An independent tester (a model).

## How it showed
A partition was created, loaded and dropped during the cut. The node then served 61 of its 100 rows.

## Cause
The node saw the same facts as before, and was sent the keeper's log of the time between, with its rows.

## Fix
All that is in the log when the fingerprint changes goes out as keys only. It came with 8e69c2d.

## Cost
One fill for each such row, on a node that comes back.

## Test
`TestRowsFromUnderAChangeThatWasUndoneGoOutAsKeys` failed with that rule taken out.
