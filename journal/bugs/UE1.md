# UE1: a write that commits while its bucket's release is running reads as absent (open)

## Found by
An independent tester (a model), who was asked to break the fix of [UB2](UB2.md).

## How it showed
A row was committed on the old shard 80 ms into a release whose scan took 0.3 s. The take succeeded, and the row read as absent: 5 of 5.

## Cause
The application wrote during the move, against its steps. The release's scan does not see the row, so the receipt is right for the copy. A node judges the write as it arrives, when the shard still owns the bucket.

## Fix
None. [UB2](UB2.md)'s position covers only the writes that reach a node together with the release. `freshet.token` does fail for such a write if it names the key.
Left to try: have probes see a release that is under way, by the `xmax` of its rows in `freshet.released`, and hold the stream back meanwhile. Or have the old shard compute its digest again after the release has committed.

## Cost
None.

## Test
`TestAWriteThatCommitsWhileItsBucketsReleaseRunsIsNotCalledAbsent` is expected to fail.
