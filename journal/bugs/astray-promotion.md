# astray-promotion: Promoting a replica that was ahead of a restore kept the restored log's rows

## Found by
An independent tester (a model). It was one record with 2,378 stale reads, not traced at the time.

## How it showed
By reading, rows written after the restore could still be served after the promotion had discarded them, which would explain that record. It was not reproduced on a real store.
The writes that the promotion brought back got `LOST`, and that was.

## Cause
The replica's history claims the old timeline up to its own end, which covers all the positions that the restored primary had used. Entries were kept by those numbers.

## Fix
A fork empties the shard while any replica is astray. The run that the restore had cut short counts again, and those since do not.

## Cost
Promoting a healthy replica also empties the shard if another is astray.

## Test
`TestPromotingAReplicaThatIsAheadOfARestoreDiscardsWhatFollowed`. Before the fix it got the false `LOST`. The stale entries showed only in `TestEntriesOutliveOnlyAPlainFailover`, with the rule taken out.
