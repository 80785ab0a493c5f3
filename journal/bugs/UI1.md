# UI1: One lost write in 128 got no LOST after a restore that was seen late

## Found by
An independent tester (a model).

## How it showed
A base backup was restored, and had a checkpoint before the node saw it. Of 1,500 sessions whose writes were gone, 11 to 13 got the older row with no `LOST`.

## Cause
A crash can leave half a record flushed, up to the end of a page, and a token there has lost nothing. Such positions were spared, and every multiple of 1,024 counted, since PostgreSQL can be built with pages that small.

## Fix
Only multiples of 8,192 are spared. A server that is built with smaller pages is treated as if it did not say where its recovery ended.

A commit that ends with its page, about one in 1,000, had the same position as a token that was taken while half a record was flushed. So had a token that was taken after a switch of segments.
After a checkpoint the server shows the same for both, so only the token can differ. `freshet.token` now always gives the end of a whole record. If that is a page's end, it writes the byte before, where no record can end.
If the flush position is a page's end with more log behind it, the function first waits for that to be flushed.

The first fix logged and flushed an empty message instead. PostgreSQL 16 has no function for that, and a role may be denied it. The mark had been put aside because older nodes would not know it, but the nodes and the set-up now change together.
A second reader (a model) found the claim true that no rule could tell the two tokens apart, and changed the tokens.

Where anything shows that the run is a restore, such as another position that it lacks, a page's end is not spared. Otherwise it still is for a token of an earlier set-up.

## Cost
On a server with smaller pages, a restore that is first seen after a checkpoint is reported only for positions that its log has not reached again.
A token that is taken while half a record is flushed waits for the next commit. If none comes in 5 ms it flushes the log itself, or on PostgreSQL 16 waits for the WAL writer.

## Test
`TestARestoreThatIsSeenLateLacksAllThatWasFlushedPastIt` fails without the fix. `TestTheFateOfAWritersToken` has a page's end with and without a sign of a restore.
`TestATokenDoesNotPassForATornRecordWhenItsCommitEndsWithThePage` used to fail on PostgreSQL 16. `TestATokenThatIsTakenWhileHalfARecordIsFlushedOutlivesACrash` checks that a crash gives no alarm.
