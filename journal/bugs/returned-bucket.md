# returned-bucket: `rollout` missed a seizure once the bucket had come back

## Found by
A model, by reading beside [H508](H508.md).

## How it showed
A session wrote or queried a row. Its bucket was seized from an older copy, and then moved back. With no node, the next query gave the older row with no error.

## Cause
A primary vouched for any part of its own log.

## Fix
It does not if it took the key's bucket after that part, and some shard has ever seized that bucket. The nodes decide then.

**A wrong guess** (Y601, found by an independent tester, a model): more than two epochs since the part seemed to mean more than one move. But a take follows the giver's epoch, which may be far ahead, so one clean move gave `ErrWriteLost`.

The next version believed what a silent shard had said before its seizure (Y606, the same tester). Each is now asked again.

A query of any other key there still replaced the shard's witness with one of the present epoch, which no longer said that the session had read before the bucket left.
A witness of the old epoch now stays beside it, until each bucket that has moved since has an owner, and no shard has ever seized one of them. Tokens can hold both since [H702](H702.md).

**A wrong guess** (W704, an independent tester, a model): each query moved that witness to the present position. An overlapping poll's then escaped the note of the report, and the loss was reported at every read. It now moves only to a new run.

## Cost
At a share of 0 with no node, a bucket that was ever seized gives `ErrWriteLost` once to a session with an earlier part of its new shard. So does any moved bucket while another shard is silent. If the seizing shard has been removed, only nodes can know.
During a move, and after a seizure until its report, a session has two witnesses of that shard.

## Test
`TestWithNoNodeASeizureIsReportedAfterItsBucketHasReturned`, `TestWithNoNodeASilentShardsOldWordHidesNoSeizure` and `TestWithNoNodeMovesFromALaterEpochAreNoLoss`.
`TestAReaderHearsOfASeizureAfterAQueryOfAnotherBucket`, which failed until the old witness stayed, `TestAReaderHearsOfASeizureThoughItQueriedBetweenThatAndTheRelease` and `TestAWitnessFromBeforeACleanMoveLeavesTheToken`.
