# UI1: One lost write in 128 got no LOST after a restore that was seen late (partly open)

## Found by
An independent tester (a model).

## How it showed
A base backup was restored, and had a checkpoint before the node saw it. Of 1,500 sessions whose writes were gone, 11 to 13 got the older row with no `LOST`.

## Cause
A crash can leave half a record flushed, up to the end of a page, and a token there has lost nothing. Such positions were spared, and every multiple of 1,024 counted, since PostgreSQL can be built with pages that small.

## Fix
Only multiples of 8,192 are spared. A server that is built with smaller pages is treated as if it did not say where its recovery ended.

A commit that ends with its page, about one in 1,000, had the same position as a token that was taken while half a record was flushed. So had a token that was taken after a switch of segments.
At a page's end, `freshet.token` now logs an empty message, flushes it and gives that position. It waits for no other process to act, and logs nothing at any other position.

Where anything shows that the run is a restore, such as another position that it lacks, a page's end is no longer spared.

**Still open** if nothing does: on PostgreSQL 16, for a role that may not call `pg_logical_emit_message`, and for tokens from an earlier set-up. No rule can tell these two apart:

1. A commit ends at 40,960, and its token has that position. A copy that ends at 1,000 is restored, and writes past 40,960.
2. A commit ends at 1,000, and a long record follows. That is flushed as far as 40,960 when the token is taken. The server crashes, and writes on.

After a checkpoint, both servers say that their replay ended at 1,000, and the second must give no `LOST`. Only the token could differ. Two ways for 16 were weighed and not built:

- To wait for the WAL writer, as `freshet.await_disk` does. An idle one looks only every 25 rounds, so one commit in 1,000 would take up to 5 s, and fail if its context is shorter.
- To mark a whole record by a position just short of the page's end. Nodes that do not know the mark would take it for a position before the commit.

## Cost
On a server with smaller pages, a restore that is first seen after a checkpoint is reported only for positions that its log has not reached again.
A token at a page's end takes one more flush, and lies one message past its write. As with any token that points past its write, a failover or a recovery to between the two gives a false alarm.

## Test
`TestARestoreThatIsSeenLateLacksAllThatWasFlushedPastIt` fails without the fix. `TestTheFateOfAWritersToken` has a page's end with and without a sign of a restore.
`TestATokenDoesNotPassForATornRecordWhenItsCommitEndsWithThePage` fails without the message, and is expected to fail on PostgreSQL 16. The tester's script now finds 0 of 1,500. The torn record in `TestTheFateOfAWritersToken` ends at 8,192, in place of 2,048.
