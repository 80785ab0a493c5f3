# UE1: a write that commits while its bucket's release is running reads as absent

## Found by
An independent tester (a model), who was asked to break the fix of [UB2](UB2.md).

## How it showed
A row was committed on the old shard 80 ms into a release whose scan took 0.3 s. The take succeeded, and the row read as absent: 5 of 5.

## Cause
The application wrote during the move, against its steps. The release's scan does not see the row, so the receipt is right for the copy. A node judges the write as it arrives, when the shard still owns the bucket.

## Fix
A node keeps the last writes of each bucket that a shard owns. When it hears of a release, and before it routes by it, it looks back at those past the position where the release began ([UB2](UB2.md)).
At first each such row put only its own key in doubt, which left [UM2](UM2.md) and [UM4](UM4.md). It now refuses its table's absences until it has left the old shard. The tester's script now has 5 of 5 refused, in both of its forms.

Two fixes in SQL were weighed and not built. To lock the tables would stop writes to every bucket for the whole scan. To read the rows only after the release has committed would make every first call return NULL,
which breaks scripts that rightly call once.

A node must have followed the write, or the row is one of [K5](K5.md)'s. UM4 has what else is left. A node that hears of the release before the write treats it as in UB2.
After an update or a deletion during the release, the new shard serves the row that was copied, as a query would.

## Cost
With several shards, a node copies the key of each change. It holds up to 65,536 of them, or 4 for each bucket if that is more. The time was not measured.

## Test
That mechanism is [deleted](../confined-rows.md). The history is now in `TestAReleaseWaitsForAnOpenWriteAndTheTakeDemandsIt` and `TestNoWriteGetsInOnceAReleaseHasBegun`.
