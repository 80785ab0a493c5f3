# UB2: a write that commits just after its bucket's release reads as absent (open)

## Found by
An independent tester (a model).

## How it showed
A transaction inserted a row on the old shard, and was open while the bucket was released. It committed at once, and the new shard took the bucket. All 10 such rows read as absent. With the commit a second later, they were refused.

## Cause
The application wrote during the move, so no copy has the row. A node counts a write as misplaced only if it lies past the probe that noticed the release, since the stream does not show the release itself. A row from before the release is only a leftover.

## Fix
None. The attempt at [K5](K5.md) went by the row's `xmin` there, which precedes the release too, and failed in the same way. Left to try: have `release` log a message, so that the stream shows its exact place.
`freshet.token` fails for such a write if it names the key, with FR002.

## Cost
None.

## Test
`TestAWriteThatCommitsJustAfterItsBucketsReleaseIsNotCalledAbsent` is expected to fail.
