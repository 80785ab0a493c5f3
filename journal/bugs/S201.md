# S201: writes to large lists hung nodes

## Found by
An independent tester (a model).

## How it showed
A job of half a second deleted the rows of 30 cached lists of 3 MB, in 1,000 commits. Each node gave no hit for 6 to 27 s, on any shard.

## Cause
Each commit's edit writes its whole list anew, on the loop that serves everything. A piece of the feed is bounded by the bytes of its edits, which say nothing of that work.

## Fix
A node has one allowance for edits of large lists, by the bytes that they copy and parse. A list that it cannot afford to edit is dropped, as any may be. Small lists are not counted, since the piece's size bounds their work.

Joining a piece's edits of one list was not built: one commit can still touch any number of lists.

Looked at for the same mistake, by reading: a client's turn counts its rows' bytes, `EXISTS` borrows a large row and copies none, and a row is patched only once for a new column.

## Cost
Large lists that are written to very often are filled again more often.

## Test
`TestABurstOfEditsDropsALargeListAndNoSmallOne`.
