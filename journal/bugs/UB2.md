# UB2: a write that committed just after its bucket's release read as absent

## Found by
An independent tester (a model).

## How it showed
A transaction inserted a row on the old shard, and was open while the bucket was released. It committed at once, and the new shard took the bucket. All 10 such rows read as absent. With the commit a second later, they were refused.

## Cause
The application wrote during the move, so no copy has the row. A node counted a write as misplaced only if it lay past the probe that noticed the release, since a row from before the release is only a leftover.

## Fix
`freshet.release` records where the log ends as it begins, and nodes go by that. The tester's script now has all 10 refused. A write that commits before the release does is still missed: see [UE1](UE1.md).
The attempt at [K5](K5.md) went by the row's `xmin`, which precedes the release too, and failed in the same way.

## Cost
Set-up SQL 3 gains the column `freshet.released.began`, which a subscriber of all tables needs first. A claim in the node protocol gains `Released`. Loading a shard's claims takes one more query.

## Test
That mechanism is [deleted](../confined-rows.md). The history is now in `TestAReleaseWaitsForAnOpenWriteAndTheTakeDemandsIt` and `TestNoWriteGetsInOnceAReleaseHasBegun`.
