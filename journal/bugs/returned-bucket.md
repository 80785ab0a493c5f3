# returned-bucket: `rollout` missed a seizure once the bucket had come back

## Found by
A model, by reading beside [H508](H508.md).

## How it showed
A session wrote or queried a row. Its bucket was seized from an older copy, and then moved back. With no node, the next query gave the older row with no error.

## Cause
A primary vouched for any part of its own log.

## Fix
It does not if it took the key's bucket more than one move after that part. The nodes decide then.

## Cost
At a share of 0 with no node, a session that was idle through several moves can get `ErrWriteLost` once for a bucket that has only arrived. Two moves of one bucket were a doubt already.

## Test
`TestWithNoNodeASeizureIsReportedAfterItsBucketHasReturned`.
