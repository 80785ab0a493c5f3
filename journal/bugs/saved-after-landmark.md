# saved-after-landmark: saved rows of a discarded migration were served

## Found by
An independent tester (a model).

## How it showed
A label was renamed, and then a node started and saved its rows. The shard was restored to before the rename, which was run again with another name. The node loaded all 200 rows with the discarded label.

## Cause
DDL is no commit of the stream, so the file's landmark lay before it. The restored log had that landmark, and the second rename got the first one's transaction id, and so its fingerprint.
A node that had seen the rename left such rows out. One that started later had no sign of it.

## Fix
A keeper says from where its log names every change. A node whose feed began past its landmark saves the rows that it has read since only if that position is not past the landmark too.
This also covers a write that straddles the publication there, which was a known gap.

## Cost
A node that starts after DDL or a move saves none of the shard's rows until a cached row is written, the WAL has grown by 4 MB, or it follows a new stream. Idle shards that had neither still saved every row.

## Test
`TestALateNodeSavesNoRowFromAfterAChangeThatItsLandmarkPrecedes`.
